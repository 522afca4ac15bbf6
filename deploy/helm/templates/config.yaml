apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  tuvalu.conf: {{ include "tuvalu.config" . | quote }}
  start-node: {{ .Files.Get "files/start-node" | quote }}
  {{- if .Values.createCluster }}
  create-cluster: ""
  {{- end }}
