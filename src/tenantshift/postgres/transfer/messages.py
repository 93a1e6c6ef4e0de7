"""Requests from the source's agent to the target's agent."""

from enum import StrEnum

from msgspec import Struct

from tenantshift.postgres.schema.definition import SchemaDefinition
from tenantshift.postgres.schema.detached_storage import MissingValues
from tenantshift.postgres.schema.environment import DatabaseEnvironment
from tenantshift.postgres.schema.properties import DatabaseProperties
from tenantshift.postgres.schema.roles import DatabaseRoles
from tenantshift.postgres.schema.tables import SqlTable
from tenantshift.postgres.schema.tablespaces import Tablespace
from tenantshift.postgres.upgrades.comparison import UpgradePlan
from tenantshift.postgres.upgrades.text_samples import TextSample
from tenantshift.protocol.commands import ServerRequest
from tenantshift.protocol.types import CopyId, Footprint

BATCH_WAIT_SECONDS = 1.0
UNUSABLE_ROWS = "unusable rows"
"""A result of `CompareRows`, after which the table must be replaced."""


class ImportState(StrEnum):
    """What the earlier transfers of a move have left on its target."""

    NEW = "new"  # nothing that can be continued
    INTERRUPTED = "interrupted"  # the schema, and any part of a round
    CLOSED = "closed"  # a complete and verified round


class ImportStatus(Struct, frozen=True):
    state: ImportState
    statistics_xid: str  # from `CloseImport`
    major_version: int  # of the target
    stamp_key: str = ""  # from `CloseImport`, unless another transfer has followed it
    is_restricted: bool = False  # whether the target's agent is no superuser
    version_digests: bytes = b""  # from `CloseImport`, unless anything can have changed the import


class BaseStep(Struct, frozen=True, tag=True):
    """Steps run in order, except that adjacent ones with `is_parallel` use several sessions.

    Those add nothing to the reply, and may outlast it. `FinishTable` waits for earlier loads.
    """

    subject: str  # the object that an error message names


class OpenImport(BaseStep, frozen=True):
    """The first step of a transfer. Adds the JSON of an `ImportStatus` to the reply."""


class CloseImport(BaseStep, frozen=True):
    """Ends a transfer after a round. The target then holds no session for the import."""

    statistics_xid: str  # The target has the statistics of all earlier transactions of the source.
    stamp_key: str  # identifies the source's schema that the import has
    version_digests: bytes = b""  # from `RelationVersions`, if the transfer had a single round


class BeginImport(BaseStep, frozen=True):
    """Follows `OpenImport`. It runs while the source is still dumping the schema."""

    properties: DatabaseProperties
    environment: DatabaseEnvironment
    roles: DatabaseRoles
    schema_role_names: list[str]  # in the order of the inventory's labels
    tablespaces: list[Tablespace]
    inventory_hash: bytes  # predicts the schema's fingerprint
    footprint: Footprint
    original_name: str | None  # of an adopted database, which `tenant release` restores
    former_oids: list[int] = []  # from `list_former_oids`
    type_oids: str | None = None  # from `read_used_type_oids`
    acting_role_names: list[str] = []  # from `read_acting_roles`, for a restricted target


class CreateDatabase(BaseStep, frozen=True):
    """Confirms or replaces the predicted database. Only parallel steps come earlier.

    The target keeps those steps, and runs them now if it had no correct prediction.
    """

    schema: SchemaDefinition | None  # None if it still has the `stamp_key` of `ImportStatus`
    missing_values: MissingValues = {}  # for a database that an earlier transfer has left


class AlterSchema(BaseStep, frozen=True):
    """Begins a round whose snapshot has another schema. The end of that round verifies it.

    Adds a digit for each of `table_names` to the reply, which is 1 if the table has kept its rows.
    """

    schema: SchemaDefinition
    missing_values: MissingValues
    former_oids: list[int]
    type_oids: str | None
    table_names: list[str]


class TableStep(BaseStep, frozen=True):
    table: SqlTable


class ClearTable(TableStep, frozen=True):
    """Deletes all rows. The same round then loads the whole table."""


class DeleteRows(TableStep, frozen=True):
    """Adds the number of deleted rows to the reply."""

    keys: list[bytes]


class LoadRows(TableStep, frozen=True):
    data: bytes  # of a `RowChunk`
    is_hashed: bool = False  # adds the digest of the stored rows to the reply
    is_partial: bool = False  # the next step continues `data`, which ends inside a row
    is_parallel: bool = False


class HashRows(TableStep, frozen=True):
    """Adds the digest of the rows with `keys` to the reply."""

    keys: list[bytes]


class HashTable(TableStep, frozen=True):
    """Adds the server's digest of all rows to the reply."""


class VerifyTable(TableStep, frozen=True):
    """Compares the server's digest of all rows, while the table's indexes are being built."""

    expected_digest: str
    is_parallel: bool = True


class FinishTable(TableStep, frozen=True):
    """Follows the last row of a whole table. Verifies it, and starts to build its indexes."""

    expected_digest: str | None  # the agent's; None if `VerifyTable` follows
    is_parallel: bool = True


class ListFilledTables(BaseStep, frozen=True):
    """Adds a digit for each table to the reply: 1 if it has a page, and otherwise 0."""

    table_names: list[str]


class RebuildIndexes(TableStep, frozen=True):
    """Has the end of the round compute the entries of the table's expression indexes again."""

    needs_patch: bool = False  # whether to do so only if this round has patched the schema


class ScanRows(TableStep, frozen=True):
    """Hashes each row with `seed`, for `CompareRows`."""

    seed: int
    is_parallel: bool = True


class CompareRows(TableStep, frozen=True):
    """Has some of the source's `RowHashes`.

    A table's last step deletes the rows that the source lacks. It adds `UNUSABLE_ROWS` or the
    `encode_mask` of the source's rows that the target lacks to the reply.
    """

    hashes: bytes
    is_last: bool


class LoadStatistics(BaseStep, frozen=True):
    table_names: list[str]
    document: bytes  # JSON, in the database's encoding


class AnalyzeTables(BaseStep, frozen=True):
    """Takes effect at the end of the round."""

    table_names: list[str]


class VacuumTables(BaseStep, frozen=True):
    """Takes effect at the end of the round."""

    table_names: list[str]


class Execute(BaseStep, frozen=True):
    """Runs as a superuser, so `statement` must not refer to a tenant's table."""

    statement: str


class Evaluate(BaseStep, frozen=True):
    """Like `Execute`, and adds the text value of `query` to the reply."""

    query: str


class FinishRound(BaseStep, frozen=True):
    """Completes the indexes. Only after this step can the database be activated.

    The first one also verifies the schema, and extends the reservation to what the import uses.
    """


class CheckUpgrade(BaseStep, frozen=True):
    """Follows the first round if the major versions differ. Also runs the plan's statements."""

    plan: UpgradePlan


class CheckText(BaseStep, frozen=True):
    """Compares how the target's major version treats the text of some rows."""

    sample: TextSample


class AwaitImports(BaseStep, frozen=True):
    """Follows the first round of a tenant with traffic.

    A target without traffic first lets its other imports load, which its arrival would slow down.
    """


class BeginCutover(BaseStep, frozen=True):
    """Suspends the target's other imports for a moment. `request_rate` is the tenant's."""

    request_rate: float


Step = (
    OpenImport
    | CloseImport
    | BeginImport
    | CreateDatabase
    | AlterSchema
    | ClearTable
    | DeleteRows
    | LoadRows
    | HashRows
    | HashTable
    | VerifyTable
    | FinishTable
    | ListFilledTables
    | RebuildIndexes
    | ScanRows
    | CompareRows
    | LoadStatistics
    | AnalyzeTables
    | VacuumTables
    | Execute
    | Evaluate
    | FinishRound
    | CheckUpgrade
    | CheckText
    | AwaitImports
    | BeginCutover
)


class ApplyBatch(ServerRequest[list[str] | None], frozen=True):
    """Run `steps` exactly once, after the batch with the previous `sequence`.

    The reply is None if they are still running after `BATCH_WAIT_SECONDS`. Repeating the request
    then waits again. A greater `transfer_id` ends the import's earlier transfers.
    """

    copy: CopyId
    transfer_id: bytes
    sequence: int
    steps: list[Step]
