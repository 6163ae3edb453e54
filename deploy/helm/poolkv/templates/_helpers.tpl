{{- define "poolkv.masterName" -}}
{{ .Release.Name }}-master
{{- end }}

{{/* Takes the root context and a component. */}}
{{- define "poolkv.selector" -}}
app.kubernetes.io/name: poolkv
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* The value of --masters. The final dot spares each lookup the pod's search domains. */}}
{{- define "poolkv.masters" -}}
{{- $name := include "poolkv.masterName" . -}}
{{- $domain := printf "%s.%s.svc.%s." $name .Release.Namespace .Values.clusterDomain -}}
{{- range $index := until (int .Values.masters.count) -}}
{{ if $index }},{{ end }}{{ $name }}-{{ $index }}={{ $name }}-{{ $index }}.{{ $domain }}:7100
{{- end }}
{{- end }}

{{/* Takes a value's name and a size, and gives MiB. */}}
{{- define "poolkv.mebibytes" -}}
{{- $size := toString (last .) -}}
{{- if not (regexMatch "^[1-9][0-9]*[MGT]i$" $size) -}}
{{- fail (printf "%s is %s; write a whole number of Mi, Gi or Ti, such as 64Gi" (first .) $size) -}}
{{- end -}}
{{ mul (regexFind "[0-9]+" $size) (get (dict "Mi" 1 "Gi" 1024 "Ti" 1048576) (trunc -2 $size)) }}
{{- end }}

{{- define "poolkv.poolMiB" -}}
{{ include "poolkv.mebibytes" (list "owners.pool" .Values.owners.pool) }}
{{- end }}

{{/* Beside the pool come its page tables, the index, the owner's records and its sockets' buffers. */}}
{{- define "poolkv.usualLimitMiB" -}}
{{ add . (div . 16) 1024 }}
{{- end }}

{{/* The node's folder on each drive, as a JSON list. It is empty without a disk. */}}
{{- define "poolkv.drives" -}}
{{- $disk := .Values.owners.disk | default dict -}}
{{- if not $disk.size }}[]
{{- else if kindIs "slice" $disk.folder }}{{ toJson $disk.folder }}
{{- else }}{{ toJson (list (toString $disk.folder)) }}
{{- end -}}
{{- end }}

{{- define "poolkv.ownerLimitMiB" -}}
{{- $pool := include "poolkv.poolMiB" . -}}
{{- $limit := int64 (include "poolkv.usualLimitMiB" $pool) -}}
{{- /* For the records of the copies on a disk, if those have 256 KiB or more. */ -}}
{{- $disk := 0 -}}
{{- with (.Values.owners.disk).size -}}
{{- $drives := len (include "poolkv.drives" $ | fromJsonArray) -}}
{{- $disk = div (mul $drives (include "poolkv.mebibytes" (list "owners.disk.size" .))) 512 -}}
{{- $disk = add $disk (mul (sub $drives 1) 16) -}}
{{- end -}}
{{- $limit = add $limit $disk -}}
{{- with .Values.owners.memoryLimit -}}
{{- $limit = int64 (include "poolkv.mebibytes" (list "owners.memoryLimit" .)) -}}
{{- /* With less, an owner would refuse to start (src/pool/overhead.h). */ -}}
{{- $least := add $pool (div $pool 16) 832 $disk -}}
{{- if lt $limit $least -}}
{{- fail (printf "owners.memoryLimit is %s, and the pool of %s counts towards it; give at least %dMi, leave it empty, or choose a smaller owners.pool" . $.Values.owners.pool $least) -}}
{{- end -}}
{{- end -}}
{{ $limit }}
{{- end }}

{{/* Each node has an owner of one kind. */}}
{{- define "poolkv.ownersNodes" -}}
{{- with (.Values.owners.cacheOnly).nodeLabel -}}
affinity:
  nodeAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      nodeSelectorTerms:
        - matchExpressions:
            - {key: {{ quote . }}, operator: {{ if $.isCacheOnly }}Exists{{ else }}DoesNotExist{{ end }}}
{{- end -}}
{{- end }}

{{/*
Otherwise the cluster autoscaler ends a node that has only DaemonSets' pods without a word to them.
Keepers have this too, since an owner drains only if its keeper goes with it.
*/}}
{{- define "poolkv.evictAtScaleDown" -}}
cluster-autoscaler.kubernetes.io/enable-ds-eviction: "true"
{{- end }}

{{- define "poolkv.image" -}}
{{- $repository := required "image.repository is empty; run `make image`, push the image to your registry, and name it here" .Values.image.repository -}}
image: {{ printf "%s:%s" $repository (default .Chart.AppVersion .Values.image.tag) | quote }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
terminationMessagePolicy: FallbackToLogsOnError
{{- end }}

{{/* What every container but one has. */}}
{{- define "poolkv.container" -}}
{{ include "poolkv.image" . }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/*
Takes the root context, a volume and its path. Kubernetes makes a node's folder for root, and only
the owner's user may be able to put files in it.
*/}}
{{- define "poolkv.takeFolder" -}}
- name: {{ index . 1 }}-folder
  {{- include "poolkv.image" (first .) | nindent 2 }}
  command: [chown, poolkv, {{ last . }}]
  securityContext:
    runAsNonRoot: false
    runAsUser: 0
    allowPrivilegeEscalation: false
    readOnlyRootFilesystem: true
    capabilities: {drop: [ALL], add: [CHOWN]}
  volumeMounts:
    - {name: {{ index . 1 }}, mountPath: {{ last . }}}
{{- end }}

{{/* Takes the root context and the values of masters or of owners. */}}
{{- define "poolkv.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 7200
  runAsGroup: 7200
  fsGroup: 7200
  seccompProfile: {type: RuntimeDefault}
imagePullSecrets: {{ toJson (first .).Values.image.pullSecrets }}
nodeSelector: {{ toJson (last .).nodeSelector }}
tolerations: {{ toJson (last .).tolerations }}
priorityClassName: {{ quote (last .).priorityClassName }}
{{- end }}

{{/*
Takes the root context and a component. Founders are placed like masters, since a volume stays on
the node, or in the zone, where it was first used.
*/}}
{{- define "poolkv.spread" -}}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "poolkv.selector" . | nindent 12 }}
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "poolkv.selector" . | nindent 8 }}
{{- end }}

{{/* Else a claim would be deleted as part of the founding, even one that has been made anew since. */}}
{{- define "poolkv.keepClaim" -}}
helm.sh/resource-policy: keep
argocd.argoproj.io/sync-options: Prune=false
{{- end }}

{{- define "poolkv.claimSpec" -}}
accessModes: [ReadWriteOnce]
{{- with .Values.masters.storageClass }}
storageClassName: {{ quote . }}
{{- end }}
resources:
  requests: {storage: {{ quote .Values.masters.storage }}}
{{- end }}

{{/* Strangers can reach this port and make its probes fail, so there is none that kills a pod. */}}
{{- define "poolkv.probes" -}}
readinessProbe:
  httpGet: {path: /readyz, port: http, scheme: HTTPS}
  periodSeconds: 2
  timeoutSeconds: 2
{{- end }}

{{/* From 1.35 on, Kubernetes copies this label from the node to the pod. */}}
{{- define "poolkv.zone" -}}
- name: POOLKV_ZONE
  valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
{{- end }}
