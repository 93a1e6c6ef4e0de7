"""A conversion hook of a PostgreSQL server runs from any path, with the fleet's variables."""

from tests.postgres.support.connections import create_postgres_cluster


def test_hook_runs_from_a_path_with_an_equals_sign(create_cluster, tmp_path):
    hook = tmp_path / "env=production"
    hook.write_text('#!/bin/sh\nprintf %s "$TENANTSHIFT_STATE_DIR" > "$0.output"\n')
    hook.chmod(0o755)
    cluster = create_postgres_cluster(create_cluster, hooks={"upgrade": [str(hook)]})

    cluster.run_json("rebuild", "db-0", "--hook", "upgrade", "--yes")

    assert hook.with_suffix(".output").read_text() == str(cluster.state_directory)
