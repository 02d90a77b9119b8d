apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "storesum.labels" . | nindent 4 }}
spec:
  minAvailable: {{ sub (len .Values.aggregators) 1 }}
  selector:
    matchLabels: {{- include "storesum.labels" . | nindent 6 }}
