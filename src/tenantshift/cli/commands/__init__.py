"""The commands. `cli.command_table` names each one."""
