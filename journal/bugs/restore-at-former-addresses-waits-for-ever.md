# A restore at the cluster's former addresses waited for ever

**How it showed.** A cluster that had been restored at a reserve site was restored at home again, with one folder empty. That broker logged `name_withheld`, its logs waited, and the advised `weir drain --retire` could not finish.

**Cause.** An empty disk at a name's former address may be a replaced machine that has come back, so it must challenge the listed holder. That kept it out of the move that all others made in the rebuild.

**Fix.** It asks to move too, marked as a challenger. That is granted only if no broker stays where it was.

**Test.** `test_a_backup_starts_at_the_clusters_former_addresses_though_one_folder_is_empty`.

**Cost.** None.

**Found by** an independent test of the operator's tools.
