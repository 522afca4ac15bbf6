{{- range $role, $settings := .Values.roles }}
{{- $selector := include "tuvalu.selector" (list $ $role) }}
{{- $isStateful := has $role (list "coordinator" "storage") }}
{{- if and $isStateful (not $settings.disk) }}
{{- fail (printf "roles.%s.disk is empty; expected the size of a volume" $role) }}
{{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $selector | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  {{- if not (kindIs "invalid" $settings.count) }}
  replicas: {{ $settings.count }}
  {{- end }}
  serviceName: {{ $.Release.Name }}-nodes
  # A coordinator is not ready before the others run. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  # Lets the work return to a node before the next one stops.
  minReadySeconds: 10
  selector:
    matchLabels: {{- $selector | nindent 6 }}
  template:
    metadata:
      labels: {{- $selector | nindent 8 }}
      annotations:
        checksum/config: {{ include "tuvalu.config" $ | sha256sum }}
    spec:
      serviceAccountName: {{ $.Release.Name }}
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      imagePullSecrets: {{ toJson $.Values.image.pullSecrets }}
      nodeSelector: {{ toJson ($settings.nodeSelector | default dict) }}
      tolerations: {{ toJson ($settings.tolerations | default list) }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10000
        runAsGroup: 10000
        fsGroup: 10000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $selector | nindent 18 }}
      {{- with $.Values.zoneLabel }}
      topologySpreadConstraints:
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          # A lost zone's nodes are tainted, and must not keep the other zones from taking its pods.
          nodeTaintsPolicy: {{ ternary "Ignore" "Honor" $isStateful }}
          labelSelector:
            matchLabels: {{- $selector | nindent 14 }}
      {{- end }}
      containers:
        - name: tuvalu
          image: {{ required "image.repository is empty" $.Values.image.repository }}:{{ $.Values.image.tag | default $.Chart.AppVersion }}
          command: [bash, /etc/tuvalu/config/start-node]
          args:
            - --role
            - {{ $role }}
            - --host=$(POD_NAME).{{ include "tuvalu.domain" $ }}
            {{- if $settings.disk }}
            - --data-directory=/var/lib/tuvalu/data
            {{- end }}
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: NODE_NAME, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            - { name: ZONE_LABEL, value: {{ $.Values.zoneLabel | quote }} }
            - { name: TUVALU_JAVA_OPTS, value: {{ $settings.javaOptions | default "" | quote }} }
          ports:
            - { name: http, containerPort: {{ ternary 17400 7401 $isStateful }} }
          # A node listens only once its name resolves and its warm-up has ended.
          startupProbe: { httpGet: { path: /healthz, port: http }, periodSeconds: 2, failureThreshold: 300 }
          livenessProbe: { httpGet: { path: /healthz, port: http }, timeoutSeconds: 5, failureThreshold: 6 }
          readinessProbe: { httpGet: { path: /readyz, port: http }, periodSeconds: 1, failureThreshold: 2 }
          resources: {{ toJson $settings.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/tuvalu/config, readOnly: true }
            - { name: secret, mountPath: /etc/tuvalu/secret, readOnly: true }
            - { name: tmp, mountPath: /tmp }
            {{- if $settings.disk }}
            - { name: data, mountPath: /var/lib/tuvalu }
            {{- end }}
      volumes:
        - { name: config, configMap: { name: {{ $.Release.Name }} } }
        # Nodes refuse a credential file that every user can read. The mode is 0440.
        - { name: secret, secret: { secretName: {{ required "secretName is empty" $.Values.secretName }}, defaultMode: 288 } }
        - { name: tmp, emptyDir: {} }
  {{- if $settings.disk }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $settings.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources: { requests: { storage: {{ $settings.disk }} } }
  {{- end }}
{{- end }}
