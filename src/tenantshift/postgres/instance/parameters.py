"""The PostgreSQL settings of an instance."""

from pathlib import Path

from tenantshift.postgres.instance.admission import ADMISSION_FILE_NAME
from tenantshift.postgres.instance.promotion import count_synchronous_standbys
from tenantshift.postgres.instance.settings import InstanceSettings
from tenantshift.postgres.sql.settings_check import (
    ADMISSION_FILE_SETTING,
    FENCED_TIMELINE_SETTING,
    LAUNCHED_SETTING,
)
from tenantshift.protocol.postgres import SUPERUSER_ROLE
from tenantshift.runtime.child_process import ServiceDirectory, write_service_file
from tenantshift.runtime.tls import CERTIFICATE_FILE_NAME, KEY_FILE_NAME

MAINTENANCE_FILE_NAME = "maintained-databases"
"""The file of databases that the supervisor itself may enter before an agent admits clients."""

DEFAULT_PARAMETERS = {
    "wal_level": "logical",
    "max_connections": "300",
    "max_wal_senders": "64",
    "max_replication_slots": "64",
    "max_prepared_transactions": "16",
    "max_locks_per_transaction": "256",
    "max_slot_wal_keep_size": "16GB",
    "max_wal_size": "4GB",
    # Otherwise all commits stall for 20 ms at each new segment. See
    # journal/design/postgres-copy-speed.md.
    "wal_init_zero": "off",
    "wal_keep_size": "1GB",
    "wal_sender_timeout": "5s",  # A cutover waits for a silent standby this long.
    "wal_receiver_timeout": "5s",
    "wal_retrieve_retry_interval": "500ms",
    # A client behind a partition otherwise holds its locks for two hours.
    "tcp_keepalives_idle": "5",
    "tcp_keepalives_interval": "2",
    "unix_socket_directories": "",
    "log_checkpoints": "off",
    LAUNCHED_SETTING: "on",
    FENCED_TIMELINE_SETTING: "none",
}


def build_parameters(settings: InstanceSettings, directory: ServiceDirectory) -> dict[str, str]:
    """Also write the files that the settings name."""
    files = directory.child_path
    parameters = DEFAULT_PARAMETERS | {
        "hba_file": str(files / "pg_hba.conf"),
        ADMISSION_FILE_SETTING: str(files / ADMISSION_FILE_NAME),
    }
    if peers := settings.list_peers():
        # Patroni's synchronous modes can use `*`, which also matches a logical subscriber.
        names = ", ".join(f'"{peer.name}"' for peer in peers)
        standby_count = count_synchronous_standbys(len(settings.instances))
        parameters["synchronous_standby_names"] = f"ANY {standby_count} ({names})"
        # The postmaster's own crash recovery would bypass the comparison with the standbys.
        parameters["restart_after_crash"] = "off"
    if settings.tls_directory:
        directory.copy_tls_files(Path(settings.tls_directory))
        parameters["ssl"] = "on"
        parameters["ssl_cert_file"] = str(files / CERTIFICATE_FILE_NAME)
        parameters["ssl_key_file"] = str(files / KEY_FILE_NAME)
    kind = "hostssl" if settings.tls_directory else "host"
    databases = f"@{ADMISSION_FILE_NAME}", "replication"
    rules = [f"{kind} {database} all all scram-sha-256\n" for database in databases]
    parameters |= settings.parameters
    # Without this setting, agents gate the rules as on an adopted server, and refuse this one.
    if parameters[LAUNCHED_SETTING] == "on":
        rules.append(f"{kind} @{MAINTENANCE_FILE_NAME} {SUPERUSER_ROLE} samehost scram-sha-256\n")
    write_service_file(directory.path / MAINTENANCE_FILE_NAME, "postgres\n")
    write_service_file(directory.path / "pg_hba.conf", "".join(rules))
    return parameters


def format_flags(parameters: dict[str, str]) -> list[str]:
    return [f"--{name}={value}" for name, value in parameters.items()]
