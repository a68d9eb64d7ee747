# A test counted a routine write to etcd

**How it showed.** Under AddressSanitizer on a full machine, `test_deleting_sessions_that_do_not_exist_writes_nothing` once saw etcd's revision rise by one.

**Cause.** Each broker writes its saved marks about five seconds after its logs are founded. Watching etcd showed those three writes, and no others, 3 s after the test begins, on this build and on 0.3.0.
The failed run was slow enough to reach that moment. It kept no record of which key was written.

**Fix.** The test first waits for the three marks. Its assertion is unchanged.

**Cost.** The test takes 3 s longer.
