image: ""  # built from deploy/Dockerfile, and pushed to a registry of yours
imagePullSecrets: []

tokenSecret: ""  # a Secret whose key `token` holds what `graphtide token --tls` printed
tls: true  # false lets the pods run with a token that was made without --tls, and so unencrypted

# Log nodes never share a value of this label, and neither do a group's different replicas.
# An `affinity` below adds to these rules.
topologyKey: kubernetes.io/hostname

# For every pod: any GRAPHTIDE_* setting, and references to Secrets, such as one with S3's keys.
# A size needs its unit, as in GRAPHTIDE_MEMORY_LIMIT: 16GiB.
env: {}
envFrom: []

port: 7400  # the first of the four that each log node listens on, and of the three of each worker
storageClass: ""  # the cluster's default

log:
  storage: 100Gi
  resources:
    requests: {cpu: 2, memory: 4Gi}
  nodeSelector: {}
  tolerations: []
  affinity: {}
  topologySpreadConstraints: []
  priorityClassName: ""
  podLabels: {}
  podAnnotations: {}

worker:
  # Each replica is a whole copy of the graph, in one pod. More of them add reads. A new cluster has
  # the numbers from 0 up, and a resize or a rollout makes replicas with the next ones.
  # For a graph that outgrows a machine, give each replica several `pods`, which divide it.
  # A replica may have its own cores, memory, storage and placement, and a `group`:
  # it is kept apart only from that group's replicas.
  replicas:
    - {number: 0}
    - {number: 1}
  cores: 4
  memory: 16Gi
  storage: 20Gi  # cannot be changed for a replica that exists
  nodeSelector: {}
  tolerations: []
  affinity: {}
  topologySpreadConstraints: []
  priorityClassName: ""
  podLabels: {}
  podAnnotations: {}

gateway:
  count: 2
  cores: 1  # that each uses, with a process for each. Request as many below
  port: 7480
  certificateSecret: ""  # a kubernetes.io/tls Secret, for callers that check names; it may be renewed
  resources:
    requests: {cpu: 1, memory: 1Gi}
  nodeSelector: {}
  tolerations: []
  affinity: {}
  topologySpreadConstraints: []
  priorityClassName: ""
  podLabels: {}
  podAnnotations: {}

# The job that gives a new cluster its model and graph. It leaves any other cluster alone.
init:
  skip: false  # true makes no job: for when you run `init` yourself, or the volume below is gone
  workers: 0  # in each replica, and further pods are spares; by default, as many as the pods
  volume: {}  # any volume, such as {persistentVolumeClaim: {claimName: training}}
  model: ""  # a path in that volume; by default, an untrained model
  graph: ""  # likewise; by default, an empty graph
  clock: ""  # for a model with `keep`: manual, or by default real
  removals: ""  # either-order or as-written, if an earlier release's graph leaves that open
  scratch: {}  # a volume for the loaders' files, up to 36 bytes an edge; by default, an emptyDir
  timeoutSeconds: 1800
  resources:
    requests: {cpu: 1, memory: 1Gi}  # for a large graph, ask for as much as a worker has
  # With no nodeSelector, tolerations or affinity, it goes where the first replica's workers may.
  nodeSelector: {}
  tolerations: []
  affinity: {}
  topologySpreadConstraints: []
  priorityClassName: ""
  podLabels: {}
  podAnnotations: {}
