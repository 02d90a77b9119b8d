# See docs/operators/packages.md.
image:
  # Required: where you have pushed the image.
  repository: ""
  # Defaults to the chart's version.
  tag: ""
  pullSecrets: []

# One entry for each aggregator of the chain file. The Secret RELEASE-ID has its bundle under the key bundle.tgz.
# An entry can also have a nodeSelector, such as its zone, and serviceAnnotations, such as its DNS name.
aggregators:
  - id: agg-0
  - id: agg-1
  - id: agg-2

# Each aggregator has its own Service with the ports 7400 and 7500, because gateways and analysts choose the node.
serviceType: ClusterIP

# See docs/operators/sizing.md. An empty storageClass is the cluster's default. Neither can change later.
dataSize: 50Gi
storageClass: ""
resources:
  requests: {cpu: 4, memory: 16Gi}
  limits: {memory: 16Gi}

# A Secret whose key client-secret has the secret of sign_in.client_id. Empty for a public client.
signInSecret: ""
