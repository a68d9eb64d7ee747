# Backing up a running cluster

**Status: stands.**

## The problem

A backup needed every broker stopped, or snapshots of disks. Folders that are copied while brokers run are of different moments. A log may move between two of them and be in neither copy, and a session's position may be later than its stream's end.

## One moment for all

| Option | Verdict |
|---|---|
| Read each log from its primary, and write a new format | Not built. Logs are of different moments, and it needs a second way to store and recover everything |
| Copy each folder at its own moment | Rejected, for the reasons above |
| **Every disk pauses, and all resume once all have paused** | Chosen |

A paused disk reports no more writes as durable, so nothing that depends on them is committed. What the disks have then is what a power cut of all machines would leave, and the simulator has always tested that. So the core knows nothing of backups, and `weir restore` takes the result like any other.

A broker resumes by itself after 250 ms, in case the command has died, and then says that the cut has failed. The command tries again with twice the limit, up to 4 s. It also tries again if the membership has changed, since a new broker may have been given a log.

## Copying

- A broker keeps the segments of the cut, up to their length then. One that is trimmed meanwhile is deleted as usual and read through an open descriptor, so a crash leaves nothing behind. The broker gives the backup up if it runs short of room, keeps 256 such segments, or is asked nothing for two minutes.
- Pieces go through the clients' port, so a backup needs no access to the machines and works from outside the network. A worker thread reads them.
- A segment of the earlier backup is linked if the broker has the same one and its hash still holds. So what has rotted is fetched again.
- The new backup is built beside the old one, and replaces it once its records have been checked. A manifest lets `weir restore` notice a missing last segment, which would otherwise look like an earlier moment.
- etcd is not copied, since brokers rebuild it after a restore.

## Checked

`backup_command_test.py` restores backups that were taken under load and during trimming. By hand, 16 backups were taken while brokers were drained, frozen and killed, in one site and in three. Each restored everything that had been acknowledged before it began.

Under Tidewater at scale 0.1, on six brokers that shared one busy disk with the backup, 239 MB took 1.3 s. The worst second had a p99 of 270 ms instead of 16. Two further backups fetched 132 and 86 MB, with 52 and 36 ms. No delivery was wrong. It has not been measured at full size, or with a disk of its own.

## Not done

A backup with a broker away, though the other copies may suffice: the command would have to prove that for each log. Fetching one copy of each log instead of two, which needs the brokers to restore from one.
