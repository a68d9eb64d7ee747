# A rebuild never ended if no broker had saved the membership

**How it showed.** A cluster lost power while it was being founded, and etcd then lost its data. The brokers began a rebuild and
waited for ever.

**Cause.** A broker saves the cluster's identity before its membership. With only the identity it began a rebuild, which needs
somebody's membership to end.

**Fix.** A broker that has no membership, no label and no log forgets the identity when it finds etcd empty, and goes on as a new
one. That is safe now that [founding needs every founder](lost-machine-founds-a-new-cluster.md). The label is written only once
the membership is on disk.

**Test.** `Identity.AClusterFormsAfterAPowerCutAndALossOfEtcdWhileItIsFounded`.

**Cost.** None.

**Found by** the independent review of `6f17164`.
