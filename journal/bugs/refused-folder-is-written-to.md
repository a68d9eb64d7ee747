# A broker wrote to another cluster's folder before it refused it

**How it showed.** The audit's `foreign_folders` found that the folder's seal had been replaced.

**Cause.** A broker compacted its copy of the directory in its first turn, before etcd had said whose the folder was. That began a new segment, which the audit allows. Once seals were renewed with each segment, it changed existing files too.

**Fix.** Nothing is compacted until etcd has answered. The audit is unchanged.

**Test.** That scenario of the audit.

**Cost.** None.
