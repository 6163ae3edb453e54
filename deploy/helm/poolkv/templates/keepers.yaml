{{- if and .Values.owners.keepPools (not .Values.founding) }}
{{- $owners := .Values.owners }}
{{- $selector := include "poolkv.selector" (list . "keeper") }}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-keeper
  labels: {{- $selector | nindent 4 }}
spec:
  # An owner that runs hands its pool to the next keeper, and one that has no keeper drains. So all
  # go at once, and are back before most owners have their turn.
  updateStrategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 100%}
  selector:
    matchLabels: {{- $selector | nindent 6 }}
  template:
    metadata:
      labels: {{- $selector | nindent 8 }}
      annotations: {{- include "poolkv.evictAtScaleDown" . | nindent 8 }}
    spec:
      {{- include "poolkv.pod" (list . $owners) | nindent 6 }}
      {{- include "poolkv.ownersNodes" . | nindent 6 }}
      shareProcessNamespace: true
      terminationGracePeriodSeconds: 610
      initContainers: {{- include "poolkv.takeFolder" (list . "socket" "/run/poolkv") | nindent 8 }}
      containers:
        - name: keeper
          {{- include "poolkv.container" . | nindent 10 }}
          command: [poolkv-keeper, --socket=/run/poolkv/owner.sock.keeper, --linger=10m]
          resources:
            requests: {cpu: 10m, memory: 32Mi}  # The pool is its owner's to ask for.
          volumeMounts:
            - {name: socket, mountPath: /run/poolkv}
      volumes:
        - name: socket
          hostPath: {path: {{ quote $owners.socketFolder }}, type: DirectoryOrCreate}
{{- end }}
