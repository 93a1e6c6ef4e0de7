"""The flags of `python -m tenantshift.catalog`."""

from typing import Annotated

from msgspec import Meta

from tenantshift.runtime.settings import ProcessSettings


class CatalogSettings(ProcessSettings, frozen=True, kw_only=True):
    """The embedded catalog store of one region. Orchestrators connect to its RPC address."""

    data_directory: Annotated[str, Meta(description="directory of the SQLite database")]
