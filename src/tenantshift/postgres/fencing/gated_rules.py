"""Rewrites the rules of a `pg_hba.conf`, so that they match only while their gate is open.

PostgreSQL replaces a token `@FILE` with the tokens in that file. It rewrites `postmaster.opts` and
`postmaster.pid` at each start, before it loads the rules. So a keyword that an agent appends to one
of them lasts until the next start. See journal/design/closed-starts.md.
"""

import posixpath
import re
from dataclasses import dataclass
from enum import Enum
from functools import lru_cache

CACHE_SIZE = 32
"""An agent checks the same files every few seconds, and one can have a rule for each tenant."""

_TOKEN = r'(?:"[^"\n]*"|\\(?!\r?\n)|[^\s",#\\])+'
_SPACE = r"(?:[ \t]|\\\r?\n)"
_LIST = rf"{_TOKEN}(?:,{_SPACE}*{_TOKEN})*"
_RULE = re.compile(
    rf"{_SPACE}*(?:local|host\w*){_SPACE}+(?P<databases>{_LIST}){_SPACE}+(?P<users>{_LIST})"
    rf"(?P<rest>(?:{_SPACE}+{_LIST})+)"
)
_NO_RULE = re.compile(r"\s*(?:#|include|$)")
_LOGICAL_LINE = re.compile(r"(?:\\\r?\n|[^\n])+")
_ROLE_KEYWORDS = {"samerole", "samegroup"}


class Audience(Enum):
    """The connections that one gate admits, with its keyword and its file."""

    CLIENTS = "all", "postmaster.opts"
    REPLICATION = "replication", "postmaster.pid"

    def __init__(self, keyword: str, file_name: str) -> None:
        self.keyword = keyword
        self.file_name = file_name

    def is_named_by(self, token: str) -> bool:
        return token.startswith("@") and token.rstrip('"').endswith(self.file_name)


def split_tokens(text: str) -> list[str]:
    return re.findall(_TOKEN, text)


def list_rules(text: str) -> list[str]:
    """Return the lines of `text` that are no comment, with their continuations joined."""
    lines = (re.sub(r"\\\r?\n", "", line).strip() for line in _LOGICAL_LINE.findall(text))
    return [line for line in lines if line and not line.startswith("#")]


@dataclass(frozen=True)
class RuleFile:
    path: str
    data_directory: str
    open_databases: tuple[str, ...]
    """The databases that stay reachable while the gate is closed."""
    admission_file: str = ""
    """A list of databases that a start script resets, and that therefore is a gate too."""

    @lru_cache(CACHE_SIZE)  # noqa: B019
    def gate_rules(self, text: str, audience: Audience) -> str:
        """Return `text` with the gate of `audience` in each rule that can have it."""
        return _LOGICAL_LINE.sub(lambda line: self._gate_line(line[0], audience), text)

    @lru_cache(CACHE_SIZE)  # noqa: B019
    def list_ungated_rules(self, text: str) -> tuple[str, ...]:
        """Return the rules that admit a connection although both gates are closed."""
        return tuple(
            line.strip()
            for line in _LOGICAL_LINE.findall(text)
            if (self._is_ungated(rule) if (rule := _RULE.match(line)) else not _NO_RULE.match(line))
        )

    @staticmethod
    @lru_cache(CACHE_SIZE)
    def admits_any_role_to_replication(text: str) -> bool:
        return any(
            "all" in split_tokens(rule["users"])
            and any(map(Audience.REPLICATION.is_named_by, split_tokens(rule["databases"])))
            for rule in filter(None, map(_RULE.match, _LOGICAL_LINE.findall(text)))
        )

    def _gate_line(self, line: str, audience: Audience) -> str:
        rule = _RULE.match(line)
        if rule is None or not self._is_ungated(rule):
            return line
        databases, users = (  # A copied rule can name the gate of another data directory.
            [audience.keyword if audience.is_named_by(t) else t for t in split_tokens(rule[field])]
            for field in ("databases", "users")
        )
        gate, exempt = self._format_gate(audience), [*map(_quote_token, self.open_databases)]
        if audience.keyword in databases:
            if audience is Audience.CLIENTS:  # `all` includes each name in the list.
                others = [t for t in databases if t == "replication" or t.startswith("@")]
                return _replace_field(rule, "databases", [*exempt, gate, *others])
            tokens = [gate if token == audience.keyword else token for token in databases]
            return _replace_field(rule, "databases", tokens)
        if audience is Audience.CLIENTS and "all" in users:
            if databases == ["sameuser"]:
                return _replace_field(rule, "users", [*exempt, gate])
            if all(map(self._is_other_database, databases)):
                return _replace_field(rule, "users", [gate])
        return line

    def _is_other_database(self, token: str) -> bool:
        """Return whether `token` names one database, which the agents do not need."""
        name = token.replace('"', "")
        is_keyword = token in {"sameuser", "replication", *_ROLE_KEYWORDS}
        return not (is_keyword or name.startswith(("@", "/")) or name in self.open_databases)

    def _is_ungated(self, rule: re.Match[str]) -> bool:
        databases, users = split_tokens(rule["databases"]), split_tokens(rule["users"])
        if "reject" in split_tokens(rule["rest"])[:3]:
            return False
        if users == [self._format_gate(Audience.CLIENTS)]:
            return False
        return not all(map(self._is_gated, users if databases == ["sameuser"] else databases))

    def _is_gated(self, token: str) -> bool:
        name = token.replace('"', "")
        if token.startswith("@"):
            path = posixpath.normpath(posixpath.join(posixpath.dirname(self.path), name[1:]))
            gates = (posixpath.join(self.data_directory, item.file_name) for item in Audience)
            return path in (self.admission_file, *gates)
        return name in self.open_databases

    def _format_gate(self, audience: Audience) -> str:
        """Return a relative path where a clone with another data directory would inherit it."""
        path = posixpath.join(self.data_directory, audience.file_name)
        if self.path.startswith(f"{self.data_directory}/"):
            path = posixpath.relpath(path, posixpath.dirname(self.path))
        return f"@{_quote_token(path)}"


def _quote_token(text: str) -> str:
    is_keyword = text in {"all", "replication", "sameuser", *_ROLE_KEYWORDS}
    is_plain = re.fullmatch(r"[\w./-]+", text) and not is_keyword
    return text if is_plain else '"' + text.replace('"', '""') + '"'


def _replace_field(rule: re.Match[str], field: str, tokens: list[str]) -> str:
    return rule.string[: rule.start(field)] + ",".join(tokens) + rule.string[rule.end(field) :]
