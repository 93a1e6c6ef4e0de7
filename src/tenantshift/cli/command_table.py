"""Every command, by the heading under which `--help` lists it.

A command is a typer function whose first parameter is the `Session`. Its module is imported only
when the command runs, so a module may import whatever it needs without slowing other commands.
"""

from typing import NamedTuple


class CommandEntry(NamedTuple):
    path: str  # the words after `tenantshift`
    function: str  # MODULE:NAME under tenantshift.cli.commands
    summary: str


GROUP_SUMMARIES = {
    "server": "Show, add, change or remove a server.",
    "tenant": "Create, list, show, pin or delete tenants.",
    "region": "Pause or resume all moves in a region, or limit them to windows.",
    "catalog": "Back up or restore the catalog.",
    "role": "Manage the passwords of PostgreSQL roles.",
    "routes": "Export where each tenant is.",
    "token": "Show or rotate access tokens.",
}

COMMAND_SECTIONS = {
    "Run a fleet": [
        CommandEntry(
            "demo", "demo:run_demo", "Rebuild a server under traffic, in a temporary fleet."
        ),
        CommandEntry("up", "cluster:start_fleet", "Start the processes of a fleet file."),
        CommandEntry("down", "cluster:stop_fleet", "Stop the processes and keep the data."),
        CommandEntry(
            "supervise", "cluster:supervise_fleet", "Run `up`, and restart processes that exit."
        ),
        CommandEntry("restart", "cluster:restart_fleet", "Restart processes, one at a time."),
        CommandEntry(
            "certificates", "security:issue_secrets", "Issue each host's TLS key and tokens."
        ),
        CommandEntry("token show", "security:show_token", "Print a token."),
        CommandEntry("token rotate", "security:rotate_token", "Switch to a new token."),
        CommandEntry("token revoke", "security:revoke_tokens", "Stop accepting earlier tokens."),
    ],
    "Inspect": [
        CommandEntry("status", "status:show_status", "Summarize the fleet and its problems."),
        CommandEntry("servers", "servers:list_servers", "List servers."),
        CommandEntry("moves", "moves:list_moves", "List moves."),
        CommandEntry("operations", "operations:list_operations", "List operations."),
        CommandEntry("show", "control:show_workflow", "Explain an operation or a move."),
        CommandEntry("events", "status:list_events", "List who asked for which change."),
        CommandEntry("audit", "status:run_audit", "Compare the catalog with every server's disk."),
        CommandEntry("dashboard", "status:show_dashboard_url", "Print the dashboard's URL."),
    ],
    "Move tenants": [
        CommandEntry("move", "operations:move_tenant", "Move one tenant."),
        CommandEntry("drain", "operations:drain_servers", "Cordon and empty servers."),
        CommandEntry("fill", "operations:fill_servers", "Uncordon and refill servers."),
        CommandEntry("rebuild", "operations:rebuild_servers", "Drain, convert and refill servers."),
        CommandEntry("rebalance", "operations:rebalance_fleet", "Even out load and file use."),
        CommandEntry(
            "plan", "plan:plan_campaign", "Forecast a campaign, or what a deadline needs."
        ),
        CommandEntry(
            "generate-inventory", "plan:generate_inventory", "Write sample input for `plan`."
        ),
        CommandEntry("pause", "control:pause_workflow", "Pause an operation or a move."),
        CommandEntry("resume", "control:resume_workflow", "Resume an operation or a move."),
        CommandEntry("cancel", "control:cancel_workflow", "Cancel an operation or a move."),
        CommandEntry("wait", "control:wait_for_workflow", "Wait for an operation or a move."),
        CommandEntry("region pause", "control:pause_region", "Start no more moves."),
        CommandEntry("region resume", "control:resume_region", "Start moves again."),
        CommandEntry("region windows", "control:set_windows", "Show or set maintenance windows."),
        CommandEntry("region forget", "control:forget_region", "Stop asking a removed region."),
    ],
    "Change the fleet": [
        CommandEntry("cordon", "servers:cordon_servers", "Stop placing tenants on servers."),
        CommandEntry("uncordon", "servers:uncordon_servers", "Allow new tenants on servers."),
        CommandEntry("server list", "servers:list_servers", "The same as `servers`."),
        CommandEntry("server show", "servers:show_server", "Show a server and its members."),
        CommandEntry("server add", "membership:add_server", "Add a server to the running fleet."),
        CommandEntry("server set", "servers:update_server", "Change a server's limits or labels."),
        CommandEntry("server remove", "membership:remove_server", "Remove an empty server."),
        CommandEntry("tenant create", "tenants:create_tenant", "Create an empty tenant."),
        CommandEntry("tenant seed", "seed:seed_tenants", "Create tenants with generated rows."),
        CommandEntry("tenant list", "tenants:list_tenants", "List tenants."),
        CommandEntry("tenant show", "tenants:show_tenant", "Show a tenant."),
        CommandEntry("tenant pin", "tenants:pin_tenant", "Restrict where a tenant is placed."),
        CommandEntry("tenant unpin", "tenants:unpin_tenant", "Remove that restriction."),
        CommandEntry("tenant delete", "tenants:delete_tenant", "Delete a tenant and its data."),
    ],
    "Recover": [
        CommandEntry("catalog backup", "recovery:back_up_catalog", "Write the catalog to a file."),
        CommandEntry(
            "catalog restore", "recovery:restore_catalog", "Merge a backup into the catalog."
        ),
        CommandEntry(
            "server force-start", "recovery:force_start", "Start without an absent member."
        ),
        CommandEntry(
            "server accept-rollback", "recovery:accept_rollback", "Serve from an old disk."
        ),
        CommandEntry(
            "server declare-lost", "recovery:declare_server_lost", "Remove a lost server."
        ),
        CommandEntry(
            "server revive-copy", "recovery:revive_copy", "Make a kept copy the live one."
        ),
        CommandEntry(
            "server delete-copy", "recovery:delete_copy", "Delete a copy that has no route."
        ),
    ],
    "PostgreSQL": [
        CommandEntry(
            "doctor", "postgres:run_doctor", "Check that tenants can move between servers."
        ),
        CommandEntry("tenant adopt", "adoption:adopt_tenants", "Make existing databases tenants."),
        CommandEntry("tenant release", "adoption:release_tenant", "Stop managing a database."),
        CommandEntry(
            "tenant pool-mode", "postgres:set_pool_mode", "Pool sessions or transactions."
        ),
        CommandEntry(
            "tenant accept-difference", "postgres:accept_difference", "Override a refusal."
        ),
        CommandEntry(
            "tenant roles", "adoption:update_tenant_roles", "List or add the roles to carry."
        ),
        CommandEntry(
            "routes export", "adoption:export_routes", "Write where each tenant is, as CSV."
        ),
        CommandEntry(
            "role sync", "postgres:synchronize_role", "Copy a password hash to all servers."
        ),
        CommandEntry("role password", "security:set_role_password", "Store a role's password."),
        CommandEntry(
            "server reinstall", "postgres:reinstall_server", "Hook: change the major version."
        ),
    ],
}

COMMANDS = [command for commands in COMMAND_SECTIONS.values() for command in commands]
