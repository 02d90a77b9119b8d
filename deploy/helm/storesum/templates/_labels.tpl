{{- define "storesum.labels" -}}
app.kubernetes.io/name: storesum
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "storesum.nodeLabels" -}}
{{ include "storesum.labels" .root }}
storesum/aggregator: {{ .id | quote }}
{{- end }}
