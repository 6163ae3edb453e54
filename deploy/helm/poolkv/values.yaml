# docs/operating/kubernetes.md explains how to found a fleet, and how to run it.

# If true, the release only formats the masters' volumes, and runs no fleet. Give it to a fleet's
# first `helm install`, and then upgrade with false.
# There is no gain to measure. It is off, since masters that had lost their volumes would found an
# empty fleet unasked. See journal/installing.md.
founding: false

# These are read only at the founding, and hold for the fleet's life.
fleet:
  replicas: 2       # Copies of each value, on as many nodes.
  shards: 48
  shardReplicas: 0  # Masters in each shard. 0 is five, or as many as outlive any minority.
  # If true, shardReplicas holds however many masters there are, so seven or more share out the
  # memory and the writes; that gain was not measured. Off, since a minority of them could then take
  # values with them. Turn it on if no master can hold every shard, and the values can be computed
  # again. See journal/bugs/16-three-of-seven.md.
  acceptLossByAMinority: false
  maxValue: 64Mi

image:
  repository: ""  # Required: where you have pushed the image of `make image`.
  tag: ""         # By default, the chart's appVersion.
  pullPolicy: IfNotPresent
  pullSecrets: []

# Secrets, each made from one role's folder of `poolkv credentials`.
credentials:
  master: poolkv-master
  owner: poolkv-owner
  monitor: poolkv-monitor  # Only monitoring needs it.

clusterDomain: cluster.local

masters:
  count: 3  # Each needs a node of its own. docs/operating/sizing.md says how many, and how large.
  storage: 20Gi
  storageClass: ""  # By default, the cluster's.
  # 600 hosts at their full rate need 16 cores. Two will do for up to 60.
  # There is no limit on the CPU, since a throttled master holds up every save.
  resources:
    requests: {cpu: 8, memory: 4Gi}
  # If true, an upgrade may begin while a master is not ready; there is no gain to measure. Off,
  # since Kubernetes then stops a second. Turn it on for an upgrade that is the remedy. See
  # journal/bugs/434-a-rollout-takes-the-quorum.md.
  replaceUnready: false
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
  extraArgs: []

owners:
  pool: 8Gi
  memoryLimit: ""  # The pool counts towards it. By default, the pool, a sixteenth more, 1Gi,
                   # and a 512th of the disk.
  cpu: 2           # A request, with no limit.
  socketFolder: /run/poolkv  # On the node. Engines' pods mount it.
  # With tls, values stay in TLS, whose AES-GCM is an approved cipher. Not the default, since that halves
  # the bytes that a core moves. Choose it where a rule demands such a cipher. See journal/sealing.md.
  dataCipher: aegis
  # If true, values bypass the pods' network; that gain was not measured. Off, since it opens ports
  # 7200 and 9200 on every node. Turn it on if the pods' network is slower than the nodes'. See
  # journal/installing.md.
  hostNetwork: false
  # The nodes' interfaces to spread values over, such as [eth1, eth2]. A restore then gets the rate of
  # all. Empty, since only you know their names. It needs hostNetwork. See journal/several-cards.md.
  cards: []
  hostPID: true              # Before Linux 6.5, an owner needs it to see that a worker has died.
  keepPools: true            # A keeper on each node holds the pool while its owner's pod is replaced.
  drainSeconds: 60           # How long an owner that is stopped may move its values away.
  lastCopySeconds: 31536000  # And how much longer, while it has some value's last copy. Then it is killed.
  # If true, Kubernetes may stop all unready owners at once; there is no gain to measure. Off, since
  # that refuses puts and evicts values. Turn it on for an upgrade that is their remedy, or if you
  # may not make a ValidatingAdmissionPolicy. See journal/bugs/129-unready-owners-go-together.md.
  replaceUnready: false
  # Local SSDs behind each pool: see docs/operating/disk.md. Off without a size.
  disk:
    size: ""                   # Of each drive, such as 512Gi.
    folder: /var/cache/poolkv  # On the node. Or a list, with a folder on each drive.
    writeLimit: 256Mi          # For each drive, each second, on average. 0 for none.
  # For nodes that only route. Their owners hold no saved copies, and need only a small pool.
  cacheOnly:
    nodeLabel: ""  # The key of the label that those nodes have, such as example.com/router.
    pool: 256Mi
  nodeSelector: {}
  tolerations:  # Name each key. An owner that tolerated an autoscaler's taint would not drain.
    - {key: nvidia.com/gpu, operator: Exists, effect: NoSchedule}
  # So that a node short of memory kills workers first, and one that shuts down stops them first.
  priorityClassName: system-node-critical
  extraArgs: []

# A PodMonitor and alerts for the Prometheus Operator, and a dashboard for Grafana's sidecar.
monitoring:
  # There is no gain to measure. Off, since the install fails where the Prometheus Operator is
  # missing. Turn it on where it runs. journal/health.md says what is watched.
  enabled: false
  labels: {}  # Those by which your Prometheus selects them.
