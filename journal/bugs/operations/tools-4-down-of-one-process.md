# tools-4: `supervise` could still undo `down NAME`

**Found by** the tester of the operator's tools, a model, who paused `down NAME` during its process scan while `supervise` restarted that process.

**Cause.** The fix of recovered-2 needs `down` to mark before it lists. With a selection, it listed first.

**Fix.** It lists again after marking. That costs one more process scan.

**Test.** `test_down_of_one_process_stops_it_if_the_supervisor_has_just_restarted_it` in tests/operator/test_supervision.py.
