{{- define "graphtide.initSpec" -}}
{{- $init := .Values.init }}
{{- $labels := include "graphtide.labels" (list .Release.Name "init") -}}
spec:
  template:
    metadata: {{- include "graphtide.metadata" (list $init $labels) | nindent 6 }}
    spec:
      {{- include "graphtide.pod" . | nindent 6 }}
      {{- /* With OnFailure, Kubernetes deletes the pod and its logs once the job has failed. */}}
      restartPolicy: Never
      {{- $place := $init }}
      {{- if not (or $init.nodeSelector $init.tolerations $init.affinity) }}
      {{- $worker := mergeOverwrite (deepCopy .Values.worker) (first .Values.worker.replicas) }}
      {{- $machines := dict "affinity" (pick ($worker.affinity | default dict) "nodeAffinity") }}
      {{- $place = merge $machines (pick $worker "nodeSelector" "tolerations") (deepCopy $init) }}
      {{- end }}
      {{- include "graphtide.placement" (list $place "{}") | nindent 6 }}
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
