{{- if not .Values.founding }}
{{- $name := include "poolkv.masterName" . }}
{{- $selector := include "poolkv.selector" (list . "master") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $selector | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true  # A master gets ready only once the others can find it.
  selector: {{- $selector | nindent 4 }}
  ports:
    - {name: fleet, port: 7100}
    - {name: http, port: 9100}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- $selector | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $selector | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $selector | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: {{ .Values.masters.count }}
  podManagementPolicy: Parallel  # None gets ready alone.
  minReadySeconds: 5
  selector:
    matchLabels: {{- $selector | nindent 6 }}
  template:
    metadata:
      labels: {{- $selector | nindent 8 }}
    spec:
      {{- include "poolkv.pod" (list . .Values.masters) | nindent 6 }}
      {{- include "poolkv.spread" (list . "master") | nindent 6 }}
      # A rollout stops one pod at a time, but also while another is down. So a master stays for as
      # long as the fleet needs it. As process 1 it would miss a SIGTERM in its first moments.
      terminationGracePeriodSeconds: 31536000
      shareProcessNamespace: true
      containers:
        - name: master
          {{- include "poolkv.container" . | nindent 10 }}
          command:
            - poolkv-master
            - --name=$(POD_NAME)
            - --masters=$(POOLKV_MASTERS)
            - --listen=[$(POD_IP)]:7100
            - --http=[$(POD_IP)]:9100
            - --credentials=$(POOLKV_CREDENTIALS)
            - --data-dir=/var/lib/poolkv/data
            - --stay-while-needed
          args: {{ toJson .Values.masters.extraArgs }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            {{- include "poolkv.zone" . | nindent 12 }}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            # The tool reads these two as well, under `kubectl exec`.
            - name: POOLKV_MASTERS
              value: {{ include "poolkv.masters" . | quote }}
            - name: POOLKV_CREDENTIALS
              value: /etc/poolkv/master
          ports:
            - {name: fleet, containerPort: 7100}
            - {name: http, containerPort: 9100}
          {{- include "poolkv.probes" . | nindent 10 }}
          resources: {{ toJson .Values.masters.resources }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/poolkv}
            - {name: credentials, mountPath: /etc/poolkv/master, readOnly: true}
      volumes:
        - name: credentials
          secret: {secretName: {{ quote .Values.credentials.master }}, defaultMode: 288}  # 0440
  volumeClaimTemplates:
    - metadata:
        name: data
        annotations: {{- include "poolkv.keepClaim" . | nindent 10 }}
      spec: {{- include "poolkv.claimSpec" . | nindent 8 }}
{{- end }}
