# Bugs: Catalog stores

- [A restore with `--bump-revision` goes unnoticed](etcd-bumped-revision.md)
- [A failing etcd member blocks the other two](etcd-failing-member.md)
- [The etcd supervisor loses confirmed writes, or sets an intact directory aside](etcd-lost-writes.md)
- [A full disk stops the SQLite catalog](full-catalog-disk.md)
- [record-5: A catalog on a full disk advised moving its directory away](record-5-catalog-starts-on-a-full-disk.md)
