# ci-13: A test's own pause made a router shed a request

**Found by** a full test run on a busy machine, once. A model traced it in the history.

**Cause.** The test was wrong. It searched for the control plane's processes while the source was paused at a failpoint, which took 2.8 s.
The routers' queues began to [shed requests](../../design/overload.md) after 2.2 s, and refused one more just after the source had resumed.

**Fix.** `move_without_control_plane` finds the processes before the move. Its assertions are unchanged.
