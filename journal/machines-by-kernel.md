# Which owners share a machine

## The problem

`--machine` was the host name by default, so [two containers were two machines](bugs/955-two-containers.md). The default must be the same for all that share a kernel, and the same after a boot.

| Source | Shared by containers | Outlasts a boot | Also |
|---|---|---|---|
| Host name | No | Yes | |
| `/etc/machine-id` | No | Yes | One that is in an image makes all hosts one machine. |
| The firmware's UUID | Yes | Yes | Only root reads it, and the machine that these tests ran on has none. |
| `boot_id` | Yes | No | As a name it would part a machine's owners whenever one is back before the other. |

## The choice

No one source will do, so an owner gives two. The root groups by `boot_id`, and names the group after its oldest owner's host. An heir at first kept its predecessor's name, [which was wrong](bugs/1460-one-machine-for-good.md). The root writes the result into `identity.machine`, so writers, shards and the status need no second notion.

An owner with `--machine` keeps that name, and those without it on its kernel join it. Tests and `poolkv up` name their owners apart, and so are as they were.

The kernel's id is of format 13. After `upgrade finish`, running owners tell it as they once told their zones. A running owner's machine can thus change, which only an heir's could before. So a shard then reads its records once for copies that now share a machine, and repair parts them.

## What it does not know

- A runtime that gives each container a `boot_id` of its own still needs `--machine`, and [is asked for it](bugs/1411-a-containers-own-boot-id.md). So do virtual machines on one host, which nothing can ask.
- If the owner that gave a machine its name moves to another host and keeps its host name, both hosts count as one until the others are stopped and started. That errs on the safe side.
- Masters are placed by the operator, and have no `--machine`. The chart keeps them on different nodes.
