"""The flags of `python -m tenantshift.appserver`."""

from typing import Annotated

from msgspec import Meta

from tenantshift.runtime.settings import ProcessSettings


class AppServerSettings(ProcessSettings, frozen=True, kw_only=True):
    """Serves the HTTP data API, and routes each request to the server of its tenant."""

    rpc_address: Annotated[str, Meta(description="ignored: an app server serves no RPC")] = ""
    orchestrator_addresses: Annotated[
        list[str], Meta(min_length=1, description='RPC addresses, as ["HOST:PORT", ...]')
    ]
    feed: Annotated[
        bool, Meta(description="false: only refresh routes periodically and obey redirects")
    ] = True
    refresh_interval_seconds: Annotated[
        float, Meta(gt=0, description="time between refreshes while the feed is off")
    ] = 120.0
