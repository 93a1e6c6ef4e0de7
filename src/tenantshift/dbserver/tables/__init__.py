"""The on-disk format of a tenant copy: row records, table files and the manifest."""
