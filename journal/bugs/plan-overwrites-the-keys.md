# Planning again replaced the keys

**How it showed.** An operator who had kept just what the guide says ran `weir plan` again. It replaced the authority's key and
the only operator's credential, and exited 0.

**Cause.** It judged by `tls/ca.pem` alone whether the cluster was new.

**Fix.** Secrets are made only for a new plan in a folder with no trace of an authority, and no file in `private/` is ever
replaced. That folder now has the authority's certificate too, so it is enough by itself. If a secret is missing, the command
refuses before it changes anything.

**Test.** `Plan.NeedsOnlyWhatTheGuideSaysToKeepAndNeverReplacesASecret` and
`Plan.RefusesToGoOnWithoutItsSecretsAndChangesNothing`.

**Cost.** A plan has one more file, `private/ca.pem`.

**Found by** the independent review of `6f17164`.
