"""A current pg_dump begins its script with a command that older minor releases of psql lack."""

import pytest

from tenantshift.postgres.sql import programs


@pytest.mark.parametrize(("commands", "expected"), [(r"\restrict", "17"), (r"\quit", "16")])
def test_psql_that_can_run_a_current_dump_is_preferred(tmp_path, monkeypatch, commands, expected):
    for version, help_text in (("16", r"\quit"), ("17", commands)):
        path = tmp_path / version / "bin" / "psql"
        path.parent.mkdir(parents=True)
        path.write_text(f"#!/bin/sh\nprintf %s 'psql (PostgreSQL) {version} {help_text}'")
        path.chmod(0o700)
    monkeypatch.setattr(programs, "_INSTALLATION_ROOTS", [tmp_path])
    monkeypatch.setenv("PATH", str(tmp_path))
    assert programs.find_client_program("psql", 16) == tmp_path / expected / "bin" / "psql"
