"""PgBouncer reads its key toward servers only when it connects to one."""

import subprocess

from tenantshift.verification.polling import wait_until
from tests.postgres.support.external_server import run_external_server


def test_status_reports_a_key_that_pgbouncer_cannot_read(create_cluster):
    with run_external_server(0) as (instance,):
        key, certificate = (instance.data_directory / name for name in ("key.pem", "cert.pem"))
        argv = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=client"]
        subprocess.run([*argv, "-keyout", key, "-out", certificate], check=True)
        key.chmod(0o644)
        parameters = {"server_tls_key_file": str(key), "server_tls_cert_file": str(certificate)}
        cluster = create_cluster(
            0, app_server_count=0, orchestrator_count=1, pgbouncer={"parameters": parameters}
        )
        url = f"postgresql://postgres@{instance.address}/postgres"
        cluster.run_json("server", "add", "db-0", f"--connection-string={url}")

        key.chmod(0)
        wait_until(lambda: "server_tls_key_file" in cluster.run_command("status").stdout, "status")

        key.chmod(0o644)
        wait_until(lambda: "No problems" in cluster.run_command("status").stdout, "it is resolved")
