{{/* This renders nothing. It refuses what would otherwise fail later, inside some pod. */}}
{{- $_ := include "poolkv.ownerLimitMiB" . }}
{{- $name := include "poolkv.masterName" . }}

{{- if gt (len .Release.Name) 40 }}
{{- fail "the release's name is part of the pods' names; choose one of at most 40 characters" }}
{{- end }}
{{- if not (regexMatch "^/.*poolkv[^/]*$" .Values.owners.socketFolder) }}
{{- fail "the owner takes owners.socketFolder over, so give an absolute path whose last part has \"poolkv\" in it, such as /run/poolkv" }}
{{- end }}
{{- range include "poolkv.drives" . | fromJsonArray }}
{{- if not (regexMatch "^/.*poolkv[^/]*$" .) }}
{{- fail "the owner takes owners.disk.folder over, so give an absolute path whose last part has \"poolkv\" in it, such as /mnt/ssd/poolkv" }}
{{- end }}
{{- end }}
{{- if and .Values.owners.cards (not .Values.owners.hostNetwork) }}
{{- fail "owners.cards names the nodes' interfaces, which a pod has only with owners.hostNetwork=true" }}
{{- end }}
{{/* Karpenter evicts no pod that tolerates its taint. Under either taint a keeper would be made anew, and its owner would then not drain. */}}
{{- range $toleration := .Values.owners.tolerations }}
  {{- range list "karpenter.sh/disrupted" "ToBeDeletedByClusterAutoscaler" }}
  {{- if and (has (default "" $toleration.key) (list "" .)) (has (default "" $toleration.effect) (list "" "NoSchedule")) }}
  {{- fail (printf "owners.tolerations covers the taint %s, so an autoscaler would end nodes without their owners' drains; name the key of each taint that your nodes have" .) }}
  {{- end }}
  {{- end }}
{{- end }}
{{- $enough := sub .Values.masters.count (mod (add1 .Values.masters.count) 2) }}
{{- $voters := int .Values.fleet.shardReplicas }}
{{- if and .Values.founding (gt $voters 0) (lt $voters $enough) (not .Values.fleet.acceptLossByAMinority) }}
{{- fail (printf "a minority of the masters could take values with them; give fleet.shardReplicas 0 or at least %d, or set fleet.acceptLossByAMinority" $enough) }}
{{- end }}
{{- if and .Values.founding .Release.IsUpgrade }}
{{- fail "a fleet is founded only once, by `helm install`; upgrade with --set founding=false" }}
{{- end }}

{{/* Without a cluster, as in `helm template`, a lookup gives nothing, not even an empty list. */}}
{{- $claims := lookup "v1" "PersistentVolumeClaim" .Release.Namespace "" }}
{{- if $claims }}
  {{- range $role, $secret := .Values.credentials }}
    {{- $files := (lookup "v1" "Secret" $.Release.Namespace $secret).data | default dict }}
    {{- $whole := and (get $files "ca.pem") (get $files "cert.pem") (get $files "key.pem") }}
    {{- if and (not $whole) (or (ne $role "monitor") $.Values.monitoring.enabled) }}
    {{- fail (printf "the Secret %s must hold ca.pem, cert.pem and key.pem; run `poolkv credentials fleet` once for the fleet, and then `kubectl --namespace %s create secret generic %s --from-file fleet/%s`" $secret $.Release.Namespace $secret $role) }}
    {{- end }}
  {{- end }}

  {{- $volumes := list }}
  {{- range $claims.items }}
    {{- if regexMatch (printf "^data-%s-[0-9]+$" $name) .metadata.name }}
    {{- $volumes = append $volumes .metadata.name }}
    {{- end }}
  {{- end }}
  {{- if and .Values.founding $volumes }}
  {{- fail (printf "this fleet has been founded already; install with founding=false to run it on its volumes, or give it up for good with `kubectl --namespace %s delete pvc %s`" .Release.Namespace (join " " $volumes)) }}
  {{- end }}
  {{- if and .Release.IsInstall (not .Values.founding) (not $volumes) }}
  {{- fail "the masters have no volumes; to found a new, empty fleet, install with --set founding=true" }}
  {{- end }}

  {{/* A rollout goes from the last master to the first, and those of 0.2 do not stay while needed. */}}
  {{- $down := "" }}
  {{- range until (int .Values.masters.count) }}
    {{- $master := printf "%s-%d" $name . }}
    {{- with lookup "v1" "Pod" $.Release.Namespace $master }}
      {{- $isReady := false }}
      {{- range .status.conditions }}
      {{- $isReady = or $isReady (and (eq .type "Ready") (eq .status "True")) }}
      {{- end }}
      {{- if not $isReady }}
      {{- $down = $master }}
      {{- else if and $down $.Release.IsUpgrade (not $.Values.masters.replaceUnready) }}
      {{- fail (printf "%s is not ready, and Kubernetes would stop %s too; mend what its log and `poolkv status` say, or, if this upgrade is the remedy, add --set masters.replaceUnready=true and then delete its pod" $down $master) }}
      {{- end }}
    {{- end }}
  {{- end }}

  {{/* A kept pool keeps its size, so the scheduler would give away memory that is still in use. */}}
  {{- with lookup "apps/v1" "DaemonSet" .Release.Namespace (printf "%s-owner" .Release.Name) }}
    {{- $command := join " " (first .spec.template.spec.containers).command }}
    {{- $pool := regexFind "[0-9]+" (regexFind "--pool=[0-9]+MiB" $command) }}
    {{- if and $.Values.owners.keepPools (contains "--restart-at-sigterm" $command) (lt (int64 (include "poolkv.poolMiB" $)) (int64 $pool)) }}
    {{- fail (printf "owners.pool was %sMi, and a kept pool cannot shrink; give this upgrade --set owners.keepPools=false, so that each owner drains, and then upgrade without it" $pool) }}
    {{- end }}
  {{- end }}

  {{- $owners := list }}
  {{- $unready := list }}
  {{- range (lookup "v1" "Pod" .Release.Namespace "").items }}
    {{- $labels := .metadata.labels | default dict }}
    {{- if and (eq (get $labels "app.kubernetes.io/instance") $.Release.Name) (eq (get $labels "app.kubernetes.io/component") "owner") }}
      {{- $owners = append $owners .metadata.name }}
      {{- $pod := . }}
      {{- range .status.conditions }}
        {{- if and (eq .type "Ready") (ne .status "True") (eq $pod.status.phase "Running") }}
        {{- $unready = append $unready $pod.metadata.name }}
        {{- end }}
      {{- end }}
    {{- end }}
  {{- end }}
  {{- if and .Release.IsInstall $owners }}
  {{- fail (printf "%d owners of an earlier release still keep its values; give those up with `kubectl --namespace %s delete pods --selector app.kubernetes.io/instance=%s --now`" (len $owners) .Release.Namespace .Release.Name) }}
  {{- end }}
  {{- if and (gt (len $unready) 1) (not .Values.owners.replaceUnready) }}
  {{- fail (printf "%d owners are not ready, such as %s, and Kubernetes would stop them all at once; mend what their logs and `poolkv status` say, or, if this upgrade is the remedy, add --set owners.replaceUnready=true" (len $unready) (first $unready)) }}
  {{- end }}
{{- end }}
