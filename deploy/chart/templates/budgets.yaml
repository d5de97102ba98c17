{{- /* One budget covers the workers of all replicas: losing one from each would stop fresh reads. */}}
{{- range list "log" "worker" "gateway" }}
{{- $labels := include "graphtide.labels" (list $.Release.Name .) }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ . }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  {{- /* Not for the others: all are unready while a snapshot lacks copies, and all could then go. */}}
  {{- if eq . "gateway" }}
  unhealthyPodEvictionPolicy: AlwaysAllow
  {{- end }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- end }}
