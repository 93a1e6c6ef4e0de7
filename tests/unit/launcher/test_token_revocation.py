import pytest

from tenantshift.launcher.secret_files import (
    CREDENTIALS_FILE_NAME,
    RotationStep,
    TokenKind,
    apply_rotation_step,
    write_json_file,
)
from tenantshift.protocol.errors import RefusedError
from tenantshift.runtime.credentials import Credentials, read_credentials


def test_revocation_before_the_activation_is_refused(tmp_path):
    path = tmp_path / CREDENTIALS_FILE_NAME
    kinds = ("cluster_tokens", "admin_tokens", "read_only_tokens", "data_tokens")
    write_json_file(path, Credentials(**dict.fromkeys(kinds, ("old",))))
    apply_rotation_step(tmp_path, TokenKind.ADMIN, RotationStep.ADD)
    with pytest.raises(RefusedError, match="--activate"):
        apply_rotation_step(tmp_path, TokenKind.ADMIN, RotationStep.REVOKE)
    for step in (RotationStep.ACTIVATE, RotationStep.REVOKE):
        apply_rotation_step(tmp_path, TokenKind.ADMIN, step)
    assert "old" not in read_credentials(path).admin_tokens
