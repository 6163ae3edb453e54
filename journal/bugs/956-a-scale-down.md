# Bug 956: an autoscaler's scale-down skipped the drain

**Found by** reading the autoscalers' documents, and then shown with a stand-in for the cluster autoscaler on a real control plane.

**How it showed.** Two nodes that had only the chart's DaemonSets were removed together. Their owners got no signal, and the pins that lay on both could not be read.

**Cause.** The cluster autoscaler takes such a node for empty, and by default evicts nothing from it.

**Fix.** Owners and keepers ask for eviction, by `enable-ds-eviction`. The chart refuses tolerations that cover an autoscaler's taint: Karpenter would evict neither pod, and under either taint a new keeper would come within the owner's five seconds, so that it would keep its pool and not drain.

**What else was considered.**

| Option | Why not |
|---|---|
| `safe-to-evict: "false"`, or a disruption budget | The cluster autoscaler passes a DaemonSet's pod before it looks at either. |
| `karpenter.sh/do-not-disrupt` | Karpenter waits for the evicted pods anyway. This would forbid every consolidation of these nodes. |
| A lower priority for keepers, so that they stop first | The kernel would then kill a keeper sooner, perhaps with the only copy of a pool. |
| An owner that annotates its node while it has last copies | Every owner would need the right to change nodes. |

The priority class and the grace periods were already right, and now have a test.

**What remains.** The cluster autoscaler does not wait for these evictions, and a plain shutdown makes none. Only the kubelet's `shutdownGracePeriod` then gives the drain its time, and it is zero by default. No chart can set that, so [the manual](../../docs/operating/kubernetes.md#when-a-node-goes) says so. Neither a real autoscaler nor a real kubelet has been tried.

**Tests.** `test_a_scale_down_of_both_holders_loses_no_pin`, and `test_chart.py`.
