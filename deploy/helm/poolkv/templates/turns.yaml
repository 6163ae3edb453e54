{{/*
A DaemonSet's controller deletes all its unready pods at once, whatever has changed them. This makes
it take them in turn, by name. It holds back no person's deletion, and no node's shutdown.
*/}}
{{- $hasPolicies := .Capabilities.APIVersions.Has "admissionregistration.k8s.io/v1/ValidatingAdmissionPolicy" }}
{{- if and $hasPolicies (not .Values.founding) (not .Values.owners.replaceUnready) }}
{{- $name := printf "%s-owners.%s" .Release.Name .Release.Namespace }}
{{- $selector := include "poolkv.selector" (list . "owner") }}
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: {{ $name }}
  labels: {{- $selector | nindent 4 }}
spec:
  failurePolicy: Ignore
  paramKind: {apiVersion: v1, kind: Pod}  # Each owner's pod in turn.
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [DELETE]}
    namespaceSelector:
      matchLabels: {kubernetes.io/metadata.name: {{ quote .Release.Namespace }}}
    objectSelector:
      matchLabels: {{- $selector | nindent 8 }}
  matchConditions:
    - name: by-the-controller
      expression: request.userInfo.username == 'system:serviceaccount:kube-system:daemon-set-controller'
  variables:
    - name: unready
      expression: >-
        [oldObject, params].map(pod, pod.status.phase == 'Running' &&
          !pod.status.conditions.exists(each, each.type == 'Ready' && each.status == 'True'))
    - name: areAlike
      expression: >-
        params.metadata.labels['controller-revision-hash'] ==
          oldObject.metadata.labels['controller-revision-hash']
    # By name, since deletions that come together do not see each other.
    - name: isBehind
      expression: >-
        has(params.metadata.deletionTimestamp) || (variables.areAlike
          ? variables.unready[1] && params.metadata.name < oldObject.metadata.name
          : params.status.phase == 'Pending')
  validations:
    - expression: params.metadata.name == oldObject.metadata.name || !variables.unready[0] || !variables.isBehind
      messageExpression: "'owners are replaced one at a time, and this one waits for ' + string(params.metadata.name)"
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: {{ $name }}
  labels: {{- $selector | nindent 4 }}
spec:
  policyName: {{ $name }}
  validationActions: [Deny]
  paramRef:
    namespace: {{ quote .Release.Namespace }}
    selector:
      matchLabels: {{- $selector | nindent 8 }}
    parameterNotFoundAction: Allow
{{- end }}
