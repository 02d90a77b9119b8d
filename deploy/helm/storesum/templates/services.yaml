{{- range .Values.aggregators }}
{{- $labels := include "storesum.nodeLabels" (dict "root" $ "id" .id) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ .id }}
  labels: {{- $labels | nindent 4 }}
  annotations: {{ toJson (default dict .serviceAnnotations) }}
spec:
  type: {{ $.Values.serviceType }}
  selector: {{- $labels | nindent 4 }}
  # A node becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  ports:
    - {name: sync, port: 7400, targetPort: sync}
    - {name: https, port: 7500, targetPort: https}
{{- end }}
