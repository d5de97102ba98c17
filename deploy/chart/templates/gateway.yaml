{{- define "graphtide.gatewayRules" -}}
topologySpreadConstraints:
  - maxSkew: 1
    topologyKey: {{ .Values.topologyKey }}
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "graphtide.labels" (list .Release.Name "gateway") | nindent 8 }}
{{- end }}

{{- $gateway := .Values.gateway }}
{{- $labels := include "graphtide.labels" (list .Release.Name "gateway") }}
{{- $scheme := ternary "HTTPS" "HTTP" (or .Values.tls (ne $gateway.certificateSecret "")) }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: {{ lower $scheme }}, port: {{ $gateway.port }}}
---
# Each gateway has counters of its own, so Prometheus needs a name that lists them all.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-gateways
  labels: {{- include "graphtide.labels" (list .Release.Name "metrics") | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: {{ lower $scheme }}, port: {{ $gateway.port }}}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-gateway
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ $gateway.count }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata: {{- include "graphtide.metadata" (list $gateway $labels) | nindent 6 }}
    spec:
      {{- include "graphtide.pod" . | nindent 6 }}
      {{- include "graphtide.placement" (list $gateway (include "graphtide.gatewayRules" .)) | nindent 6 }}
      containers:
        - name: gateway
          args: [node]
          {{- include "graphtide.container" . | nindent 10 }}
            - {name: GRAPHTIDE_ROLE, value: gateway}
            - {name: GRAPHTIDE_CORES, value: "{{ $gateway.cores | default 1 }}"}
            - {name: GRAPHTIDE_HOST, value: "$(POD_IP)"}
            - {name: GRAPHTIDE_PORT, value: "{{ $gateway.port }}"}
            {{- if $gateway.certificateSecret }}
            - {name: GRAPHTIDE_CERTIFICATE, value: /certificate/tls.crt}
            - {name: GRAPHTIDE_CERTIFICATE_KEY, value: /certificate/tls.key}
            {{- end }}
          lifecycle:
            preStop:  # the Service sends requests for a moment after a pod is told to stop
              exec: {command: [sleep, "5"]}
          readinessProbe:
            httpGet: {path: /readyz, port: {{ $gateway.port }}, scheme: {{ $scheme }}}
            periodSeconds: 5
            timeoutSeconds: 3
          livenessProbe:
            httpGet: {path: /healthz, port: {{ $gateway.port }}, scheme: {{ $scheme }}}
            timeoutSeconds: 5
            failureThreshold: 6
          resources: {{ toJson $gateway.resources }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/graphtide}
            {{- if $gateway.certificateSecret }}
            - {name: certificate, mountPath: /certificate, readOnly: true}
            {{- end }}
      volumes:
        - {name: data, emptyDir: {}}
        {{- with $gateway.certificateSecret }}
        - {name: certificate, secret: {secretName: {{ . }}}}
        {{- end }}
