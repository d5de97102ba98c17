{{- define "graphtide.logRules" -}}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: {{ .Values.topologyKey }}
        labelSelector:
          matchLabels: {{- include "graphtide.labels" (list .Release.Name "log") | nindent 12 }}
{{- end }}

{{- $labels := include "graphtide.labels" (list .Release.Name "log") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-log
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true  # a log node becomes ready only by talking to the others
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: log, port: {{ .Values.port }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-log
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-log
  replicas: 3
  podManagementPolicy: Parallel  # none starts until it hears both others
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata: {{- include "graphtide.metadata" (list .Values.log $labels) | nindent 6 }}
    spec:
      {{- include "graphtide.pod" . | nindent 6 }}
      {{- include "graphtide.placement" (list .Values.log (include "graphtide.logRules" .)) | nindent 6 }}
      {{- /* No other container, and no hostNetwork: whatever shares its loopback can stop it. */}}
      containers:
        - name: log
          args: [node]
          {{- include "graphtide.container" . | nindent 10 }}
            - {name: GRAPHTIDE_ROLE, value: log}
            - {name: GRAPHTIDE_HOST, value: "$(POD_NAME).{{ include "graphtide.logDomain" . }}"}
          {{- include "graphtide.readiness" 10 | nindent 10 }}
          resources: {{ toJson .Values.log.resources }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/graphtide}
  {{- include "graphtide.disk" (list .Values.storageClass .Values.log.storage) | nindent 2 }}
