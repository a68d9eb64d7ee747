# Commands in the documents failed when pasted

**How it showed.** The first commands of `docs/benchmarking.md` and of `docs/security.md` ended with `invalid_config`, and `weir bench merge *.json` refused its input.

**Cause.** The first two did not wait for the cluster that they had started. The pattern of the third also matched `cluster.json`. No test ran them.

**Fix.** They wait for `cluster.json`, and the result files have a prefix.

**Test.** `tests/end_to_end/pasted_test.py` pastes the commands and files of the documents, and fails if a block of code is not accounted for. The scripts
of `bench/field` and the kernel's settings need real machines, and are not run.

**Cost.** None.

**Found by** the developers, while they fixed or reviewed other bugs. Who first saw it was not recorded.
