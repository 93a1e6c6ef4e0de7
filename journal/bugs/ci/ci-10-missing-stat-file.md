# ci-10: `down` failed with a missing `/proc/PID/stat`

**Found by** a full test run on a busy machine, once. A model traced it in psutil's source.

**Cause, inferred.** psutil raises `FileNotFoundError` instead of `NoSuchProcess` if the file exists again when it checks, as after a reuse of the PID.

**Fix.** The launcher takes both errors for the exit of a process that it stops, at no cost.

**Test.** `test_process_whose_stat_file_vanishes_has_stopped` injects the error.
