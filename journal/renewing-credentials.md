# Renewing credentials

**The problem.** Credentials were read once. A fleet whose files had been renewed in time served past the old end without
a word, and stopped at its next short cut ([906](bugs/906-renewed-certificates.md)). Nothing but the files' syntax was
checked ([908](bugs/908-a-key-of-another-kind.md)).

## How a daemon learns of new files

| Option | Verdict |
|---|---|
| SIGHUP | Rejected. cert-manager sends none, and a terminal's hang-up is ignored on purpose. |
| inotify | Rejected. Kubernetes turns a link to a whole folder, others rename or write in place, and each needs other watches. |
| The times of the files, as `poolkv events` did | Rejected. `cp -p` and a restore keep them. |
| Read the three files twice a second, and compare | Chosen. It is about 3 KB, on a thread that nothing waits for. |

The files change one by one, so there is a moment with a new certificate and an old key. They are judged only once two
reads in a row agree. That keeps false errors out of the log, and keeps a half-written `ca.pem` from passing for the
removal of an authority. Files that fail are tried again at every read, since a certificate may only be early.

All copies of a `Credentials` share one state. That is why [907](bugs/906-renewed-certificates.md) needed no fix of its own.

## Links that are up

With restarts, the third round ended every link that a leaked key had opened. Without them it would have ended none, which
would have been a new hole.

- To record each link's authority, and end only those links, needs the verified chain in both kinds of link. It saves
  nothing in the manual's procedure, where all links date from the old authority.
- To end all links at every change would cost a daily renewal 1,200 handshakes for each of 600 owners.
- Chosen: all earlier links lapse when an authority is dropped, and at no other change. Each has a random moment within
  ten seconds, so that a master does not lose all its peers at once. The cost to reads was not measured.

## An ended certificate at the start

It is refused with status 1, where other bad files give 2. systemd does not restart after 2, and a host that boots with a
wrong clock, or before its renewal has come, should heal by itself.

The alert fired 30 days before the end, which is always, for a certificate that lives a day. It now fires in the last
fifth of any certificate's life, and 30 days ahead at most.

## The fleet's id in the metrics

A label on every series was the first idea ([911](bugs/911-two-fleets-alerts.md)). It would break every script that reads
`poolkv_name value`, and every series would end and begin anew when a node learns its fleet. So each node has one series,
`poolkv_fleet_info`, as Prometheus's own conventions advise, and the rules and the dashboard join with it. The cost is
longer rules, and that a node of 0.3 is left out of their sums.
