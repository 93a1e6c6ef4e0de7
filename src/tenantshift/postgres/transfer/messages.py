"""Requests from the source's agent to the target's agent."""

from msgspec import Struct

from tenantshift.postgres.schema.definition import SchemaDefinition
from tenantshift.postgres.schema.properties import DatabaseProperties
from tenantshift.postgres.schema.roles import DatabaseRoles
from tenantshift.postgres.schema.tablespaces import Tablespace
from tenantshift.protocol.commands import ServerRequest
from tenantshift.protocol.types import CopyId, Footprint

BATCH_WAIT_SECONDS = 1.0


class BaseStep(Struct, frozen=True, tag=True):
    """Steps run in order, except that adjacent ones with `is_parallel` use several sessions.

    Of those, every `CopyIn` finishes before any other starts.
    """

    subject: str  # the object that an error message names


class BeginImport(BaseStep, frozen=True):
    """The first step. It runs while the source is still dumping the schema."""

    properties: DatabaseProperties
    roles: DatabaseRoles
    schema_role_names: list[str]  # in the order of the inventory's labels
    tablespaces: list[Tablespace]
    inventory_hash: bytes  # predicts the schema's fingerprint
    footprint: Footprint
    original_name: str | None  # of an adopted database, which `tenant release` restores


class CreateDatabase(BaseStep, frozen=True):
    """Confirms or replaces the predicted database. Only parallel `CopyIn` steps come earlier.

    The target keeps those steps, and runs them now if it had no correct prediction.
    """

    schema: SchemaDefinition


class Execute(BaseStep, frozen=True):
    statements: list[str]
    is_parallel: bool = False


class CopyIn(BaseStep, frozen=True):
    statement: str
    data: bytes
    is_partial: bool  # the next step continues `data`, which ends inside a row
    is_parallel: bool = False


class Evaluate(BaseStep, frozen=True):
    """Adds the text value of `query` to the reply."""

    query: str
    is_parallel: bool = False


class FinishFirstRound(BaseStep, frozen=True):
    """Ends the parallel steps, and extends the reservation to what the import really uses."""


Step = BeginImport | CreateDatabase | Execute | CopyIn | Evaluate | FinishFirstRound


class ApplyBatch(ServerRequest[list[str] | None], frozen=True):
    """Run `steps` exactly once, after the batch with the previous `sequence`.

    The reply is None if they are still running after `BATCH_WAIT_SECONDS`. Repeating the request
    then waits again. An import accepts one `transfer_id` in its lifetime.
    """

    copy: CopyId
    transfer_id: bytes
    sequence: int
    steps: list[Step]
