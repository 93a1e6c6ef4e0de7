from tenantshift.protocol.postgres import DatabaseRole


def test_conflict_names_a_setting_without_its_value():
    source = DatabaseRole("app", "LOGIN", None, [], ["app.key=confidential", "work_mem=4MB"])
    target = DatabaseRole("app", "LOGIN", None, [], ["app.key=classified", "work_mem=4MB"])
    conflict = repr(source.find_conflict(target))
    assert "app.key" in conflict
    assert not any(word in conflict for word in ("confidential", "classified", "work_mem"))
