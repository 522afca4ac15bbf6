# See docs/kubernetes.md.

image:
  # Where the result of scripts/build-image was pushed. Required.
  repository: ""
  # Empty: the chart's appVersion.
  tag: ""
  pullSecrets: []

# An existing Secret with the files "cluster-secret" and "api-token" of "tuvalu init". Required.
secretName: ""

# Permits coordinators with empty disks to form a new cluster. Set it for the installation only; changing it restarts no pod.
createCluster: false

# The label of a Kubernetes node that becomes node.zone, and over which each role is spread evenly. Empty: no zones.
zoneLabel: topology.kubernetes.io/zone

# Appended to every node's configuration file. A change restarts every pod, one of each role at a time.
config: |
  cluster { shards = 16, partitions = 16 }

# Each role has these keys:
#   count       The number of pods. For replicas, null leaves it to an autoscaler.
#   disk        The size of each pod's volume. Without one, a trainer or replica keeps no dormant rows.
#   resources   The memory limit determines the heap and the tables. A CPU limit would throttle the steps.
# It may also have storageClassName, javaOptions, nodeSelector and tolerations.
roles:
  coordinator:
    # Fixed at creation.
    count: 3
    disk: 10Gi
    resources: { requests: { cpu: 1 }, limits: { memory: 2Gi } }
  storage:
    count: 6
    disk: 200Gi
    resources: { requests: { cpu: 2 }, limits: { memory: 6Gi } }
  ingest:
    count: 3
    resources: { requests: { cpu: 2 }, limits: { memory: 4Gi } }
  trainer:
    count: 3
    resources: { requests: { cpu: 4 }, limits: { memory: 16Gi } }
  replica:
    count: 3
    resources: { requests: { cpu: 4 }, limits: { memory: 16Gi } }
