# ops-4: `supervise` stays on the old release

Found by a model that tested the operator's tools.

**Symptom.** After the documented upgrade, `supervise` could not read `cluster.json`, and restarted nothing. Between
`down` and `up` it had started new code with old flags.

**Cause.** It never loaded a new installation, and could not tell `down` from a crash.

**Fix.** It executes itself again, under the same PID, once its source files have changed and can be imported. `down`
leaves a `stopped.NAME` file for each process, which `up` and `restart` remove. A supervisor of an earlier release is
recognized by not having the `supervisor` file open. `down` pauses it, and `up` kills it and starts its command again
unless a service manager does so within 5 s.

It also exited at its start if the fleet file was refused or the disk was full. It now uses the last settings.
`deployment.json` is compared by value, because a stored `30` was written back as `30.0`, which failed on a full disk
before any process was restarted.

**Cost and remainder.** `supervise` reads the modification times of the package once a second. Not tested under
systemd.

**Test.** `tests/operator/test_supervision.py`.
