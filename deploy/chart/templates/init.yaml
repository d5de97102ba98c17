{{- define "graphtide.initSpec" -}}
{{- $init := .Values.init }}
{{- $labels := include "graphtide.labels" (list .Release.Name "init") -}}
spec:
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "graphtide.pod" . | nindent 6 }}
      {{- /* With OnFailure, Kubernetes deletes the pod and its logs once the job has failed. */}}
      restartPolicy: Never
      {{- $worker := mergeOverwrite (deepCopy .Values.worker) (first .Values.worker.replicas) }}
      {{- $place := ternary $worker $init (and (empty $init.nodeSelector) (empty $init.tolerations)) }}
      nodeSelector: {{ toJson $place.nodeSelector }}
      tolerations: {{ toJson $place.tolerations }}
      containers:
        - name: init
          command: [tini, "--", python, -c]
          args: [{{ .Files.Get "init_once.py" | toJson }}]
          {{- include "graphtide.container" . | nindent 10 }}
            - {name: GRAPHTIDE_WORKERS, value: "{{ $init.workers | default (include "graphtide.pods" (list . (first .Values.worker.replicas))) }}"}
            - {name: GRAPHTIDE_REPLICAS, value: "{{ len .Values.worker.replicas }}"}
            - {name: GRAPHTIDE_TIMEOUT, value: "{{ int $init.timeoutSeconds }}"}
            - {name: TMPDIR, value: /scratch}
            {{- with $init.model }}
            - {name: GRAPHTIDE_MODEL, value: "/input/{{ . }}"}
            {{- end }}
            {{- with $init.clock }}
            - {name: GRAPHTIDE_CLOCK, value: "{{ . }}"}
            {{- end }}
            {{- with $init.removals }}
            - {name: GRAPHTIDE_REMOVALS, value: "{{ . }}"}
            {{- end }}
            {{- with $init.graph }}
            - {name: GRAPHTIDE_GRAPH, value: "/input/{{ . }}"}
            {{- end }}
          resources: {{ toJson $init.resources }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/graphtide}
            - {name: input, mountPath: /input, readOnly: true}
            - {name: scratch, mountPath: /scratch}
      volumes:
        - {name: data, emptyDir: {}}
        - {{ merge (dict "name" "input") ($init.volume | default (dict "emptyDir" dict)) | toJson }}
        - {{ merge (dict "name" "scratch") ($init.scratch | default (dict "emptyDir" dict)) | toJson }}
{{- end }}

{{- /* It is no hook, because `helm install --wait` runs hooks only once the pods are ready. */}}
{{- if not .Values.init.skip }}
{{- $spec := include "graphtide.initSpec" . }}
apiVersion: batch/v1
kind: Job
metadata:
  {{- /* A job cannot be changed, so one that differs takes another name. */}}
  name: {{ .Release.Name }}-init-{{ sha256sum $spec | trunc 8 }}
  labels: {{- include "graphtide.labels" (list .Release.Name "init") | nindent 4 }}
{{ $spec }}
{{- end }}
