# Installing, and Kubernetes

A user had to build from source, the wheel had only the client and fitted one Python, and there was no
image. Mooncake and LMCache each install with one `pip install`. None of these choices turned on speed,
so only the chosen way was built.

## Founding a fleet once

`--format` founds a fleet, and Kubernetes runs a pod's commands again whenever it likes. If masters
that lose their volumes format them again, a new, empty fleet appears unasked, and the owners join it and drop their pools.

| Way | Why not |
|---|---|
| An init container formats an empty volume while a value says so | The fleet works with the value left on, so it will be left on. |
| Pre-install hooks format the volumes | Hooks run one after another, so no rule keeps them apart, and three local volumes can land on one node. Argo CD runs them at every sync. |
| A permit that a hook creates, and then deletes | It stays if Helm is interrupted. Under `--wait` a post-install hook waits for masters that wait for it. |
| `kubectl exec` into each running master | The running master has the volume open. |
| **A release that only formats, and then an upgrade to one that only serves** | It takes two commands. |

The last cannot be forgotten, since nothing serves until founding is off. It needs no rights in the cluster
and works with tools that only render. Founders are plain pods: a StatefulSet would replace them one at a time,
and its first master would wait for a majority for ever. A rollback was the remaining way back, and a hook refuses it.
That has a cost, which a test found: Helm leaves the refused rollback pending, until the operator rolls back to the revision before it.
That is still better than a rollback that succeeds, since it would stop every owner. The same test found that going back
deleted the claims which the StatefulSet had made anew, since only the founders' were marked to be kept. Now all are.

## Following names

We expected that nodes would keep a master's old address, but the dialer already looked a name up at every
attempt. That is an attempt every 100 to 200 ms, so by our count 600 owners sent the name servers 4,000 lookups
a second for each dead master, and a pod's search domains multiply those. With the name servers down, a master
that restarted at its old address could not be reached at all. A name is now looked up at most once a second, and its
last answer outlasts an outage. The chart's names end in a dot.

## Probes

A kubelet shows no certificate. Plain HTTP would open the status page to every pod, or to the whole network
with `hostNetwork`. A probe that runs a command starts a process every two seconds inside the owner's memory limit.
So `/healthz` and `/readyz` now answer anybody, and give away one bit each.

## The wheels

- They hold the very programs of `make build`, stripped. `auditwheel` copies in their libraries, and holds the rest to glibc
  2.35, which Ubuntu 22.04 has. Each wheel is 9 MB. `pip install .` still builds only the client, and needs no Go.
- `auditwheel` can wrap programs itself, but its wrapper looks for them where `pip install --user` does not put them. Ours asks Python where the package is.
- nanobind builds for the stable ABI only under Python 3.12 or later, which Debian 12 lacks. The build unpacks Debian 13's, and runs it in place.
- Our first bare tree had not even `apt`, and so no `libstdc++`, which every manylinux wheel takes from the system. The tests now use Debian's
  smallest ordinary tree, `minbase`.

## Testing without a kubelet

Starting the rendered commands by hand would not show that a StatefulSet adopts the founders' claims, that an update gets past
the probes, or that the Service publishes a master that is not ready. So the tests run the real controllers and scheduler, and replace only
the kubelet. [kubernetes.md](../tests/deploy/README.md) lists what that leaves untried.
