"""How a client returns after a cutover has ended its connection."""

import psycopg

from tenantshift.verification.polling import wait_until


def reconnect_after_cutover(connect):
    """Repeats only a login that PgBouncer refuses while it ends the tenant's connections."""

    def try_connect():
        try:
            return connect()
        except psycopg.OperationalError as error:
            if "is disabled" not in str(error):
                raise
            return None

    return wait_until(try_connect, "PgBouncer has enabled the tenant's database again")
