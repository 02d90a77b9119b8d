{{- /* Each aggregator has its own StatefulSet, because it has its own key and any id can be replaced. */}}
{{- $repository := required "set image.repository to where you have pushed the image" .Values.image.repository }}
{{- $image := printf "%s:%s" $repository (default .Chart.AppVersion .Values.image.tag) }}
{{- range $node := .Values.aggregators }}
{{- $name := printf "%s-%s" $.Release.Name $node.id }}
{{- if gt (len $name) 52 }}{{ fail (printf "the name %s has over 52 characters" $name) }}{{ end }}
{{- $labels := include "storesum.nodeLabels" (dict "root" $ "id" $node.id) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: 1
  # RollingUpdate would restart all StatefulSets at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      nodeSelector: {{ toJson (default dict $node.nodeSelector) }}
      {{- with $.Values.image.pullSecrets }}
      imagePullSecrets:
        {{- range . }}
        - name: {{ quote . }}
        {{- end }}
      {{- end }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "storesum.labels" $ | nindent 18 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        - name: install-bundle
          image: {{ quote $image }}
          args:
            - install-bundle
            - {{ quote $node.id }}
            - --archive=/run/secrets/bundle/bundle.tgz
            - --bundle=/etc/storesum/bundle
          resources: {{ toJson $.Values.resources }}
          securityContext: &restrictions
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: archive, mountPath: /run/secrets/bundle, readOnly: true}
            - {name: bundle, mountPath: /etc/storesum}
      containers:
        - name: aggregator
          image: {{ quote $image }}
          args:
            - aggregator
            - --bundle=/etc/storesum/bundle
            - --data-dir=/var/lib/storesum/data
            - --sync-listen=:7400
            - --http-listen=:7500
            {{- range $.Values.aggregators }}
            {{- if ne .id $node.id }}
            - --aggregator-address={{ .id }}={{ $.Release.Name }}-{{ .id }}:7400
            {{- end }}
            {{- end }}
            {{- if $.Values.signInSecret }}
            - --client-secret-file=/run/secrets/sign-in/client-secret
            {{- end }}
          ports:
            - {name: sync, containerPort: 7400}
            - {name: https, containerPort: 7500}
          # A node listens only after it has replayed its write-ahead log.
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
          resources: {{ toJson $.Values.resources }}
          securityContext: *restrictions
          volumeMounts:
            - {name: bundle, mountPath: /etc/storesum}
            - {name: data, mountPath: /var/lib/storesum}
            - {name: tmp, mountPath: /tmp}
            {{- if $.Values.signInSecret }}
            - {name: sign-in, mountPath: /run/secrets/sign-in, readOnly: true}
            {{- end }}
      volumes:
        - {name: tmp, emptyDir: {}}
        - {name: archive, secret: {secretName: {{ $name }}, defaultMode: 288}} # 0440
        {{- with $.Values.signInSecret }}
        - {name: sign-in, secret: {secretName: {{ quote . }}, defaultMode: 288}}
        {{- end }}
  # The bundle has its own volume, so that the revocations which the node saves there outlive the data.
  volumeClaimTemplates:
    {{- range $volume, $size := dict "bundle" "1Gi" "data" $.Values.dataSize }}
    - metadata: {name: {{ $volume }}}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ quote $size }}}}
        {{- with $.Values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
    {{- end }}
{{- end }}
