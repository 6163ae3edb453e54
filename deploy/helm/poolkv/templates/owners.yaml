{{- define "poolkv.owners" }}
{{- $owners := .Values.owners }}
{{- $selector := include "poolkv.selector" (list . "owner") }}
{{- $pool := include "poolkv.poolMiB" . }}
{{- $memory := printf "%sMi" (include "poolkv.ownerLimitMiB" .) }}
{{- $hasDisk := and ($owners.disk).size (not .isCacheOnly) }}
{{- $context := . }}
{{- /* Each drive's volume, and its folder in the pod, end in its suffix. */}}
{{- $drives := list }}
{{- range $place, $folder := include "poolkv.drives" . | fromJsonArray }}
{{- if $hasDisk }}
{{- $drives = append $drives (dict "folder" $folder "suffix" (ternary "" (printf "-%d" $place) (eq $place 0))) }}
{{- end }}
{{- end }}
{{- if .isCacheOnly }}
{{- $selector = include "poolkv.selector" (list . "cache-only-owner") }}
{{- $pool = include "poolkv.mebibytes" (list "owners.cacheOnly.pool" $owners.cacheOnly.pool) }}
{{- $memory = printf "%sMi" (include "poolkv.usualLimitMiB" $pool) }}
{{- end }}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}{{ if .isCacheOnly }}-cache-only{{ end }}-owner
  labels: {{- $selector | nindent 4 }}
spec:
  # The old owner must be gone first: its successor needs its name, its socket and its memory.
  # That is ready, and the next goes, only once every value has all its copies again. For unready
  # pods, see turns.yaml.
  updateStrategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 1}
  minReadySeconds: 5
  selector:
    matchLabels: {{- $selector | nindent 6 }}
  template:
    metadata:
      labels: {{- $selector | nindent 8 }}
      annotations: {{- include "poolkv.evictAtScaleDown" . | nindent 8 }}
    spec:
      {{- include "poolkv.pod" (list . $owners) | nindent 6 }}
      {{- include "poolkv.ownersNodes" . | nindent 6 }}
      hostPID: {{ $owners.hostPID }}
      # As process 1 it would miss a SIGTERM in its first moments, and stall an upgrade for good.
      shareProcessNamespace: {{ not $owners.hostPID }}
      hostNetwork: {{ $owners.hostNetwork }}
      dnsPolicy: ClusterFirstWithHostNet
      terminationGracePeriodSeconds: {{ add 5 $owners.drainSeconds $owners.lastCopySeconds }}
      initContainers: {{- include "poolkv.takeFolder" (list . "socket" "/run/poolkv") | nindent 8 }}
        {{- range $drives }}
        {{- include "poolkv.takeFolder" (list $context (print "disk" .suffix) (print "/var/cache/poolkv" .suffix)) | nindent 8 }}
        {{- end }}
        {{- include "poolkv.takeFolder" (list . "state" "/var/lib/poolkv-owner") | nindent 8 }}
      containers:
        - name: owner
          {{- include "poolkv.container" . | nindent 10 }}
          command:
            - poolkv-owner
            - --name=$(NODE_NAME)
            - --machine=$(NODE_NAME)
            - --masters={{ include "poolkv.masters" . }}
            - --listen=[$(POD_IP)]:7200
            - --http=[$(POD_IP)]:9200
            - --credentials=/etc/poolkv/owner
            - --socket=$(POOLKV_SOCKET)
            - --socket-group=poolkv
            - --pool={{ $pool }}MiB
            - --drain-timeout={{ $owners.drainSeconds }}s
            {{- if eq (toString $owners.dataCipher) "tls" }}
            - --data-cipher=tls
            {{- end }}
            {{- with $owners.cards }}
            - --cards={{ join "," . }}
            {{- end }}
            {{- if $hasDisk }}
            {{- range $drives }}
            - --disk=/var/cache/poolkv{{ .suffix }}
            {{- end }}
            - --disk-size={{ include "poolkv.mebibytes" (list "owners.disk.size" $owners.disk.size) }}MiB
            - --disk-write-limit={{ with $owners.disk.writeLimit }}{{ include "poolkv.mebibytes" (list "owners.disk.writeLimit" .) }}MiB{{ else }}0{{ end }}
            {{- end }}
            {{- if .isCacheOnly }}
            - --cache-only
            {{- else if $owners.keepPools }}
            # If the node shuts down or leaves, its keeper's pod goes too, and the owner drains.
            - --restart-at-sigterm=5s
            {{- end }}
          args: {{ toJson $owners.extraArgs }}
          env:
            - name: NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            {{- include "poolkv.zone" . | nindent 12 }}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: POOLKV_SOCKET
              value: /run/poolkv/owner.sock
            - name: STATE_DIRECTORY  # Not a flag, which an earlier image would refuse.
              value: /var/lib/poolkv-owner
          ports:
            - {name: fleet, containerPort: 7200}
            - {name: http, containerPort: 9200}
          {{- include "poolkv.probes" . | nindent 10 }}
            # Once ready, it stays so. An upgrade deletes every unready pod at once, and an outage of
            # the masters would make all of them unready.
            failureThreshold: 1000000000
          resources:
            requests: {cpu: {{ quote $owners.cpu }}, memory: {{ $memory }}}
            limits: {memory: {{ $memory }}}
          volumeMounts:
            - {name: socket, mountPath: /run/poolkv}
            - {name: state, mountPath: /var/lib/poolkv-owner}
            - {name: credentials, mountPath: /etc/poolkv/owner, readOnly: true}
            {{- range $drives }}
            - {name: disk{{ .suffix }}, mountPath: /var/cache/poolkv{{ .suffix }}}
            {{- end }}
      volumes:
        {{- range $drives }}
        - name: disk{{ .suffix }}
          hostPath: {path: {{ quote .folder }}, type: DirectoryOrCreate}
        {{- end }}
        - name: socket
          hostPath: {path: {{ quote $owners.socketFolder }}, type: DirectoryOrCreate}
        - name: state
          hostPath:
            path: /var/lib/poolkv-owner/{{ .Release.Namespace }}.{{ .Release.Name }}
            type: DirectoryOrCreate
        - name: credentials
          secret: {secretName: {{ quote .Values.credentials.owner }}, defaultMode: 288}  # 0440
{{- end }}

{{- if not .Values.founding }}
{{- $owners := .Values.owners }}
{{- $selector := include "poolkv.selector" (list . "owner") }}
{{- include "poolkv.owners" . }}
{{- if ($owners.cacheOnly).nodeLabel }}
---
{{- include "poolkv.owners" (merge (dict "isCacheOnly" true) .) }}
{{- end }}
{{- if hasPrefix "system-" $owners.priorityClassName }}
---
# Some clusters admit that class only in a namespace that has a quota for it.
apiVersion: v1
kind: ResourceQuota
metadata:
  name: {{ .Release.Name }}-owner
  labels: {{- $selector | nindent 4 }}
spec:
  hard: {pods: 1M}
  scopeSelector:
    matchExpressions:
      - {scopeName: PriorityClass, operator: In, values: [{{ quote $owners.priorityClassName }}]}
{{- end }}
{{- end }}
