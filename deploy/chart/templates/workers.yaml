{{- define "graphtide.workerRules" -}}
affinity:
  podAffinity:  # a replica that spreads out may leave the others no place
    preferredDuringSchedulingIgnoredDuringExecution:
      - weight: 100
        podAffinityTerm:
          topologyKey: {{ .key }}
          labelSelector:
            matchLabels: {{- .labels | nindent 14 }}
              graphtide/replica: "{{ .replica }}"
  {{- if .others }}
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: {{ .key }}
        labelSelector:
          matchLabels: {{- .labels | nindent 12 }}
          matchExpressions:
            - {key: graphtide/replica, operator: In, values: {{ toJson .others }}}
  {{- end }}
{{- end }}

{{- $replicas := .Values.worker.replicas }}
{{- $all := 0 }}
{{- range $replicas }}{{ $all = add $all (include "graphtide.pods" (list $ .)) }}{{ end }}
{{- $labels := include "graphtide.labels" (list .Release.Name "worker") }}
{{- range $replicas }}
{{- $replica := .number }}
{{- $worker := mergeOverwrite (deepCopy $.Values.worker) . }}
{{- $group := .group | default "" | toString }}
{{- $others := list }}
{{- range $replicas }}
{{- if and (ne (int .number) (int $replica)) (eq (.group | default "" | toString) $group) }}
{{- $others = append $others (toString .number) }}
{{- end }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-worker-{{ $replica }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-worker  # there is none: workers advertise their pods' addresses
  replicas: {{ include "graphtide.pods" (list $ .) }}
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}  # rolling updates would take a worker from each replica at once
  selector:
    matchLabels: {{- $labels | nindent 6 }}
      graphtide/replica: "{{ $replica }}"
  template:
    metadata: {{- include "graphtide.metadata" (list $worker (printf "%s\ngraphtide/replica: %s" $labels (quote $replica))) | nindent 6 }}
    spec:
      {{- include "graphtide.pod" $ | nindent 6 }}
      {{- $rules := include "graphtide.workerRules" (dict "key" $.Values.topologyKey "labels" $labels "replica" $replica "others" $others) }}
      {{- include "graphtide.placement" (list $worker $rules) | nindent 6 }}
      containers:
        - name: worker
          args: [node]
          {{- include "graphtide.container" $ | nindent 10 }}
            - {name: GRAPHTIDE_NAME, value: "$(POD_NAME)"}
            - {name: GRAPHTIDE_HOST, value: "$(POD_IP)"}
            - {name: GRAPHTIDE_PORT, value: "{{ $.Values.port }}"}
            - {name: GRAPHTIDE_REPLICA, value: "{{ $replica }}"}
            - {name: GRAPHTIDE_CORES, value: "{{ $worker.cores }}"}
          {{- /* Every worker answers each probe, so together they get at most 250 questions a second. */}}
          {{- include "graphtide.readiness" (max 10 (div (mul $all $all) 250)) | nindent 10 }}
          resources:
            requests: {cpu: {{ $worker.cores }}, memory: {{ $worker.memory }}}
            limits: {memory: {{ $worker.memory }}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/graphtide}
  {{- include "graphtide.disk" (list $.Values.storageClass $worker.storage) | nindent 2 }}
{{- end }}
