{{/* The labels of one role's pods. The argument is a list of the root context and the role. */}}
{{- define "tuvalu.selector" -}}
app.kubernetes.io/name: tuvalu
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* What follows a pod's name in its host name. */}}
{{- define "tuvalu.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "tuvalu.config" -}}
cluster.coordinators = [
{{- range $index := until (int .Values.roles.coordinator.count) }}
  "{{ $.Release.Name }}-coordinator-{{ $index }}.{{ include "tuvalu.domain" $ }}:7400"
{{- end }}
]
security.secret_file = /etc/tuvalu/secret/cluster-secret
security.api_token_file = /etc/tuvalu/secret/api-token
{{ .Values.config }}
{{- end }}
