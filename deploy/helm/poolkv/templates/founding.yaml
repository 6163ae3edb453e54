{{/*
A release either formats volumes or runs a fleet, never both. So founding cannot be left switched on,
and no pod of a running fleet can found another when its volume is lost.
*/}}
{{- if .Values.founding }}
{{- range $index := until (int .Values.masters.count) }}
{{- $master := printf "%s-%d" (include "poolkv.masterName" $) $index }}
---
# The masters' StatefulSet finds it by its name.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-{{ $master }}
  labels: {{- include "poolkv.selector" (list $ "master") | nindent 4 }}
  annotations: {{- include "poolkv.keepClaim" $ | nindent 4 }}
spec: {{- include "poolkv.claimSpec" $ | nindent 2 }}
---
apiVersion: v1
kind: Pod
metadata:
  name: {{ $.Release.Name }}-founder-{{ $index }}
  labels: {{- include "poolkv.selector" (list $ "founder") | nindent 4 }}
spec:
  {{- include "poolkv.pod" (list $ $.Values.masters) | nindent 2 }}
  {{- include "poolkv.spread" (list $ "founder") | nindent 2 }}
  terminationGracePeriodSeconds: 1
  initContainers:
    - name: format
      {{- include "poolkv.container" $ | nindent 6 }}
      command:
        - poolkv-master
        - --format
        - --name={{ $master }}
        - --masters={{ include "poolkv.masters" $ }}
        - --data-dir=/var/lib/poolkv/data
        - --replicas={{ $.Values.fleet.replicas }}
        - --shards={{ $.Values.fleet.shards }}
        - --shard-replicas={{ $.Values.fleet.shardReplicas }}
        {{- if $.Values.fleet.acceptLossByAMinority }}
        - --accept-loss-by-a-minority
        {{- end }}
        - --max-value={{ include "poolkv.mebibytes" (list "fleet.maxValue" $.Values.fleet.maxValue) }}MiB
      volumeMounts:
        - {name: data, mountPath: /var/lib/poolkv}
  containers:
    # It keeps the other founders off this node, and is ready once the volume is formatted.
    - name: formatted
      {{- include "poolkv.container" $ | nindent 6 }}
      command: [sleep, infinity]
      resources: {{ toJson $.Values.masters.resources }}
  volumes:
    - name: data
      persistentVolumeClaim: {claimName: data-{{ $master }}}
{{- end }}
---
# Helm runs the hooks of the revision that it goes back to, and shows the name of one that fails.
apiVersion: v1
kind: Pod
metadata:
  name: {{ .Release.Name }}-never-roll-back-to-the-founding
  annotations:
    helm.sh/hook: pre-rollback
    helm.sh/hook-delete-policy: before-hook-creation,hook-failed
spec:
  {{- include "poolkv.pod" (list . .Values.masters) | nindent 2 }}
  restartPolicy: Never
  containers:
    - name: refuse
      {{- include "poolkv.container" . | nindent 6 }}
      command: ["false"]
{{- end }}
