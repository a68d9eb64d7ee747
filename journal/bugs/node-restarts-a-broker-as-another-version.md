# `weir node` restarted a broker as another version

**How it showed.** After a package upgrade, a broker that crashed came back as the new version beside old ones, although an upgrade may need all stopped.

**Cause.** The node ran the program by its path.

**Fix.** It keeps the file open, and runs that.

**Test.** `test_a_node_restarts_its_own_version_after_the_file_was_replaced`.

**Cost.** None.

**Found by** a review against the behaviour of dpkg.
