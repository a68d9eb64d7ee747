# A credential's terms, and a filter on publishing

**Status: stands.**

## The problem

All of a tenant's credentials were alike and lasted for ever, so the one in a dashboard could read and delete a live algorithm's session. And one entitlement covered reading and publishing, so a contributor that could read a price could forge it.

## Scope

| Option | Verdict |
|---|---|
| Rights for each credential, beside a scope | Not built. Publishing would need a scope of names too, and an administrator can issue itself anything |
| **A scope of sessions, which leaves only the right to subscribe** | Chosen. One rule, applied where a name is opened and where a question is asked |

Unnamed sessions are allowed, since most dashboards use them. Their names are random and no scope lists them, so one credential cannot find another's. The tenant's quotas are shared.

## Expiry

The command sends a time, and not a length, so that an order which is sent again means the same. Each broker judges by its own clock. An expired credential stays in the list until the next is issued, which frees its place among the 16.
The operator must keep one that has neither an expiry nor a scope.

Brokers of 0.3.0 would skip these fields and issue a credential without limits, so the command first looks for a mark in the broker's answer.

## The filter on publishing

It replaces the entitlement for publishing. Requiring both was the other choice, but a tenant that reads one feed and contributes another would then need the right to read its own.
It is checked where the entitlement was, so an event costs no more. Nothing stored depends on it, so changing it ends no session.
