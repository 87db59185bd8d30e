# docs/operations/deployment.md explains these.

image:
  # Required: where you pushed the image of deploy/Dockerfile.
  repository: ""
  # The chart's appVersion if empty.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

hosts:
  # Raise it, or use `kubectl scale`, to grow the pool. Drain hosts before lowering it.
  replicas: 4
  # Each host requests this many cores, and trains on as many threads.
  cpus: 8
  memory: 32Gi
  # For checkpoints, and for the cache of data on S3.
  storage: 200Gi
  storageClassName: ""
  # `required` puts at most one host on a node. Copies of a checkpoint go to different nodes either way.
  antiAffinity: preferred
  # Lets hosts make the namespaces that isolate a job's own code. Without it only administrators may submit code,
  # and `extraArgs` must have `--allow-unconfined-code`.
  # It needs user namespaces for pods, and a namespace whose policy allows unconfined seccomp and AppArmor profiles.
  # That is why it is off. There is no gain to measure. Turn it on if other users bring their own models. See
  # journal/decisions/pytorch/sandbox.md.
  sandbox: false
  # How long a pod that is stopped may take to have finished work saved.
  noticeSeconds: 25
  extraArgs: []
  nodeSelector: {}
  tolerations: []

# Further hosts, for nodes that can be taken back. They have no volume, and share `sandbox`, `antiAffinity` and `extraArgs`
# with `hosts`, which keep a copy of all that they save.
spotHosts:
  replicas: 0
  cpus: 8
  memory: 32Gi
  # Of the node's own disk, for checkpoints. Each pod requests it.
  diskGib: 64
  # No more than a node's shutdown gives its pods, which is 15 s on GKE's spot nodes.
  noticeSeconds: 15
  nodeSelector: {}
  tolerations: []

servers:
  replicas: 2
  resources:
    requests: { cpu: "1", memory: 4Gi }
    limits: { memory: 4Gi }
  antiAffinity: required
  extraArgs: []
  nodeSelector: {}
  tolerations: []

etcd:
  # 1, 3 or 5. It cannot be changed after the first install.
  replicas: 3
  resources:
    requests: { cpu: 500m, memory: 1Gi }
  storage: 8Gi
  storageClassName: ""
  antiAffinity: required
  nodeSelector: {}
  tolerations: []

data:
  # The s3://BUCKET/PREFIX addresses under which jobs may read.
  s3Roots: []
  # A ReadWriteMany or ReadOnlyMany claim, which is mounted at /data and under which jobs may read too.
  existingClaim: ""

s3:
  # A Secret whose keys are AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION, AWS_ENDPOINT_URL and so on.
  existingSecret: ""

# An s3://BUCKET/PREFIX to which kept and last steps are copied. Run `trimtab archive init` on it first.
# With an archive, kept and last steps outlast the loss of the whole pool. Its cost was not measured. It is
# off because it needs a place that only the operator can name. Set it for results that you cannot afford to
# train again. See journal/decisions/archive/append-only-archive.md.
archive: ""

# Whether to encrypt the connections of hosts. The API and etcd always use TLS.
# Without it a step's exchanges took 78 and not 104 ms at 8 processes. Turn it off only in a network of your own.
encrypt: true

# A Secret with `secret`, `token`, `ca.crt`, `tls.crt` and `tls.key`. If empty, the first install makes one.
# Tools that only render the chart, such as Argo CD, cannot read that one back, and need this.
existingSecret: ""

service:
  type: ClusterIP
  annotations: {}
  # More names for the certificate that the first install makes, such as that of a load balancer.
  extraNames: []

# For credentials that come with a pod's identity.
serviceAccountName: ""
clusterDomain: cluster.local
