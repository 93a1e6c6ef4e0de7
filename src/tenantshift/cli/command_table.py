"""Every command, by the heading under which `--help` lists it.

A command is a typer function whose first parameter is the `Session`. Its module is imported only
when the command runs, so a module may import whatever it needs without slowing other commands.
"""

from typing import NamedTuple


class Command(NamedTuple):
    path: str  # the words after `tenantshift`
    function: str  # MODULE:NAME under tenantshift.cli.commands
    summary: str


GROUP_SUMMARIES = {
    "server": "Show, add, change or remove a server.",
    "tenant": "Create, list, show, pin or delete tenants.",
    "region": "Pause or resume all moves in a region, or limit them to windows.",
    "catalog": "Back up or restore the catalog.",
    "role": "Let a PostgreSQL role log in through PgBouncer.",
    "routes": "Export where each tenant is.",
    "token": "Show or rotate access tokens.",
}

COMMAND_SECTIONS = {
    "Run a fleet": [
        Command("demo", "demo:run_demo", "Rebuild a server under traffic, in a temporary fleet."),
        Command("up", "cluster:start_fleet", "Start the processes of a fleet file."),
        Command("down", "cluster:stop_fleet", "Stop the processes and keep the data."),
        Command(
            "supervise", "cluster:supervise_fleet", "Run `up`, and restart processes that exit."
        ),
        Command("restart", "cluster:restart_fleet", "Restart processes, one at a time."),
        Command("certificates", "security:issue_secrets", "Issue each host's TLS key and tokens."),
        Command("token show", "security:show_token", "Print a token."),
        Command("token rotate", "security:rotate_token", "Switch to a new token."),
        Command("token revoke", "security:revoke_tokens", "Stop accepting earlier tokens."),
    ],
    "Inspect": [
        Command("status", "status:show_status", "Summarize the fleet and its problems."),
        Command("servers", "servers:list_servers", "List servers."),
        Command("moves", "moves:list_moves", "List moves."),
        Command("operations", "operations:list_operations", "List operations."),
        Command("show", "control:show_workflow", "Explain an operation or a move."),
        Command("events", "status:list_events", "List who asked for which change."),
        Command("audit", "status:run_audit", "Compare the catalog with every server's disk."),
        Command("dashboard", "status:show_dashboard_url", "Print the dashboard's URL."),
    ],
    "Move tenants": [
        Command("move", "operations:move_tenant", "Move one tenant."),
        Command("drain", "operations:drain_servers", "Cordon and empty servers."),
        Command("fill", "operations:fill_servers", "Uncordon and refill servers."),
        Command("rebuild", "operations:rebuild_servers", "Drain, convert and refill servers."),
        Command("rebalance", "operations:rebalance_fleet", "Even out load and file use."),
        Command("plan", "plan:plan_campaign", "Estimate a campaign from CSV inventories."),
        Command("generate-inventory", "plan:generate_inventory", "Write sample input for `plan`."),
        Command("pause", "control:pause_workflow", "Pause an operation or a move."),
        Command("resume", "control:resume_workflow", "Resume an operation or a move."),
        Command("cancel", "control:cancel_workflow", "Cancel an operation or a move."),
        Command("wait", "control:wait_for_workflow", "Wait for an operation or a move."),
        Command("region pause", "control:pause_region", "Start no more moves."),
        Command("region resume", "control:resume_region", "Start moves again."),
        Command("region windows", "control:set_windows", "Show or set maintenance windows."),
    ],
    "Change the fleet": [
        Command("cordon", "servers:cordon_servers", "Stop placing tenants on servers."),
        Command("uncordon", "servers:uncordon_servers", "Allow new tenants on servers."),
        Command("server list", "servers:list_servers", "The same as `servers`."),
        Command("server show", "servers:show_server", "Show a server and its members."),
        Command("server add", "membership:add_server", "Add a server to the running fleet."),
        Command("server set", "servers:update_server", "Change a server's limits or labels."),
        Command("server remove", "membership:remove_server", "Remove an empty server."),
        Command("tenant create", "tenants:create_tenant", "Create an empty tenant."),
        Command("tenant seed", "seed:seed_tenants", "Create tenants with generated rows."),
        Command("tenant list", "tenants:list_tenants", "List tenants."),
        Command("tenant show", "tenants:show_tenant", "Show a tenant."),
        Command("tenant pin", "tenants:pin_tenant", "Restrict where a tenant is placed."),
        Command("tenant unpin", "tenants:unpin_tenant", "Remove that restriction."),
        Command("tenant delete", "tenants:delete_tenant", "Delete a tenant and its data."),
    ],
    "Recover": [
        Command("catalog backup", "recovery:back_up_catalog", "Write the catalog to a file."),
        Command("catalog restore", "recovery:restore_catalog", "Merge a backup into the catalog."),
        Command("server force-start", "recovery:force_start", "Start without an absent member."),
        Command("server accept-rollback", "recovery:accept_rollback", "Serve from an old disk."),
        Command("server declare-lost", "recovery:declare_server_lost", "Remove a lost server."),
        Command("server revive-copy", "recovery:revive_copy", "Make a kept copy the live one."),
        Command("server delete-copy", "recovery:delete_copy", "Delete a copy that has no route."),
    ],
    "PostgreSQL": [
        Command("doctor", "postgres:run_doctor", "Check that tenants can move between servers."),
        Command("tenant adopt", "adoption:adopt_tenants", "Make existing databases tenants."),
        Command("tenant release", "adoption:release_tenant", "Stop managing a database."),
        Command("tenant pool-mode", "postgres:set_pool_mode", "Pool sessions or transactions."),
        Command("tenant accept-difference", "postgres:accept_difference", "Override a refusal."),
        Command("tenant roles", "adoption:update_tenant_roles", "List or add the roles to carry."),
        Command("routes export", "adoption:export_routes", "Write where each tenant is, as CSV."),
        Command("role sync", "postgres:synchronize_role", "Copy a password hash to all servers."),
        Command("role password", "postgres:set_role_password", "Store a role's password."),
        Command("server reinstall", "postgres:reinstall_server", "Hook: change the major version."),
    ],
}

COMMANDS = [command for commands in COMMAND_SECTIONS.values() for command in commands]
