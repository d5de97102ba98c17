{{- define "graphtide.labels" -}}
app.kubernetes.io/name: graphtide
app.kubernetes.io/instance: {{ index . 0 }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{- define "graphtide.logDomain" -}}
{{ .Release.Name }}-log.{{ .Release.Namespace }}.svc
{{- end }}

{{/* The fields that all pods' specs share. */}}
{{- define "graphtide.pod" -}}
automountServiceAccountToken: false
# The links of a Service named graphtide would set GRAPHTIDE_PORT, which is one of our settings.
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* A pod's metadata. Takes its values, and the labels by which the chart finds it. */}}
{{- define "graphtide.metadata" -}}
{{- $labels := dict }}
{{- $annotations := dict }}
{{- range $key, $value := (first .).podLabels }}{{ $_ := set $labels $key (toString $value) }}{{ end }}
{{- range $key, $value := (first .).podAnnotations }}{{ $_ := set $annotations $key (toString $value) }}{{ end -}}
labels: {{ mergeOverwrite $labels (fromYaml (last .)) | toJson }}
annotations: {{ toJson $annotations }}
{{- end }}

{{/* Where a pod may go. Takes its values, and the chart's own rules, which those only add to. */}}
{{- define "graphtide.placement" -}}
{{- $values := first . }}
{{- $own := fromYaml (last .) }}
{{- $affinity := deepCopy ($values.affinity | default dict) }}
{{- range $kind, $rules := $own.affinity }}
{{- $given := get $affinity $kind | default dict }}
{{- range $when, $terms := $rules }}
{{- $_ := set $given $when (concat $terms (get $given $when | default list)) }}
{{- end }}
{{- $_ := set $affinity $kind $given }}
{{- end -}}
nodeSelector: {{ toJson $values.nodeSelector }}
tolerations: {{ toJson $values.tolerations }}
affinity: {{ toJson $affinity }}
{{- /* Kubernetes refuses two for one key, and the chart's own is only a preference. */}}
{{- with $values.topologySpreadConstraints | default $own.topologySpreadConstraints }}
topologySpreadConstraints: {{ toJson . }}
{{- end }}
{{- with $values.priorityClassName }}
priorityClassName: {{ quote . }}
{{- end }}
{{- end }}

{{/* The fields that all containers share. It ends inside `env`, so that each can add to that. */}}
{{- define "graphtide.container" -}}
{{- $logs := list }}
{{- range until 3 }}
{{- $logs = append $logs (printf "%s-log-%d.%s:%d" $.Release.Name . (include "graphtide.logDomain" $) (int $.Values.port)) }}
{{- end -}}
image: {{ required "set `image` to the one that you built from deploy/Dockerfile" .Values.image }}
securityContext:
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
terminationMessagePolicy: FallbackToLogsOnError
envFrom: {{ toJson .Values.envFrom }}
env:
  - name: POD_NAME
    valueFrom: {fieldRef: {fieldPath: metadata.name}}
  - name: POD_IP
    valueFrom: {fieldRef: {fieldPath: status.podIP}}
  - name: GRAPHTIDE_MACHINE
    valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
  - name: GRAPHTIDE_TOKEN
    valueFrom:
      secretKeyRef:
        name: {{ required "set `tokenSecret` to the Secret that holds the admin token" .Values.tokenSecret }}
        key: token
  - {name: GRAPHTIDE_LOG, value: {{ join "," $logs | quote }}}
  {{- if not .Values.tls }}
  - {name: GRAPHTIDE_PLAINTEXT, value: "true"}
  {{- end }}
  {{- range $name, $value := .Values.env }}
  {{- /* Helm reads numbers as floats, and would quote a million as 1e+06. */}}
  - {name: {{ $name }}, value: {{ kindIs "float64" $value | ternary (toJson $value) $value | quote }}}
  {{- end }}
{{- end }}

{{/* A node restarts its own programs, so it has no liveness probe. Takes the period in seconds. */}}
{{- define "graphtide.readiness" -}}
readinessProbe:
  exec: {command: [graphtide, ready]}
  periodSeconds: {{ . }}
  timeoutSeconds: 10
  failureThreshold: 2
{{- end }}

{{- define "graphtide.disk" -}}
volumeClaimTemplates:
  - metadata: {name: data}
    spec:
      accessModes: [ReadWriteOnce]
      {{- with index . 0 }}
      storageClassName: {{ . }}
      {{- end }}
      resources: {requests: {storage: {{ index . 1 }}}}
{{- end }}

{{- /* Of a replica. Unless it is told, one that exists keeps its pods, which may hold partitions. */}}
{{- define "graphtide.pods" -}}
{{- $release := (first .).Release }}
{{- $name := printf "%s-worker-%d" $release.Name (int (last .).number) }}
{{- or (last .).pods (lookup "apps/v1" "StatefulSet" $release.Namespace $name | dig "spec" "replicas" 1) }}
{{- end }}
