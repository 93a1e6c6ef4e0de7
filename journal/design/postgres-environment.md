# Differences between two servers' environments

An identical database can still answer differently. The docs said to keep libc, ICU and dictionary files
equal, and nothing checked that. The test servers themselves differ: version 15 has ICU 72 and tzdata
2025b, and version 17 has ICU 78 and tzdata 2026c. The differential test missed it, because its text and
time zones are not among those that changed.

## Sort orders

| Option | Result |
|---|---|
| Compare collation versions | Sound, but refuses every tenant after an upgrade of the operating system, and `C.UTF-8` has no version. |
| Sort each column on both servers | Misses rows that arrive later, unless the pause sorts again. |
| Sort a probe, and refuse any difference | Each Unicode version assigns characters, so this equals the first option. |
| Sort a probe, and refuse text with an affected character | Chosen. |

The probe has each character up to U+3FFFF, the first 13,000 also before two letters, and all ASCII
pairs. The affected items are those outside a longest common subsequence of both orders. For `en-US`,
ICU 72 and 78 differ in 14,849 characters: curly quotes, 1,176 common Han characters, 43 emoji, and no
letter of a western European language. The target looks for them in the text columns of each chunk that
it loads, so late rows count. A difference in ASCII refuses any tenant.

A probe took about 1 s on a busy machine, once per agent and collation. With glibc's `en_US` it first took
50 s, nearly all above U+FFFF. So for libc those characters, except for emoji, count as changed whenever
its version differs. A probe cannot show a changed contraction of two non-ASCII letters, or a character
that only a later statement contains.

The first version broke ties with `COLLATE "C"` on the same column. Version 17 returned those ties in
arbitrary order, so every case-insensitive collation was refused.

## Files and settings

Dictionary files are compared by hash. `unaccent.rules` changes between major versions, like the code of
any function, so it is compared only within one. Time zones are compared by their offsets from 1970 to
2050, because the version of tzdata changes several times a year.

No statement undefines a custom setting, so one that only the target has is refused. Copying all of the
source's left `auto_explain.*` on every tenant, and published `app.jwt_secret` in `pg_db_role_setting`.
