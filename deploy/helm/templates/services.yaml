# Gives each pod its host name. Nodes must reach each other in order to become ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: tuvalu
    app.kubernetes.io/instance: {{ .Release.Name }}
{{- range $role := list "ingest" "replica" }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  selector: {{- include "tuvalu.selector" (list $ $role) | nindent 4 }}
  ports:
    - { name: api, port: 7401, targetPort: http }
{{- end }}
