# Bugs: Dashboard

- [dashboard-2: A cancelled move is reported as too late](dashboard-2-cancelled-move.md)
- [dashboard-3: An uncordon does not cancel a paused operation](dashboard-3-paused-uncordon.md)
- [dashboard-4: A confirmation cancels a rebuild that it never named](dashboard-4-stale-confirmation.md)
- [dashboard-5: A paused server hides its tenants](dashboard-5-paused-server.md)
- [dashboard-6: Enter opens another tenant](dashboard-6-exact-name.md)
- [dashboard-7: A paused move keeps copying](dashboard-7-paused-move.md)
- [dashboard-8: A drain repeats a cancelled move](dashboard-8-repeated-move.md)
- [dashboard-9: Dialogs omit effects](dashboard-9-omitted-effects.md)
- [dashboard-11: A preview ignores maintenance windows](dashboard-11-closed-window.md)
- [dashboard-12: A region that is down blocks the controls](dashboard-12-region-down.md)
- [dashboard-13: An open page omits a new region](dashboard-13-new-region.md)
- [dashboard-14: A drain is said to continue for a server that has left it](dashboard-14-recordoned-server.md)
- [dashboard-15: A late reply closes another confirmation](dashboard-15-late-reply.md)
- [dashboard-16: Stopped work is shown as running](dashboard-16-old-states.md)
