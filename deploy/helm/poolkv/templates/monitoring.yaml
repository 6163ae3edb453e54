{{- if and .Values.monitoring.enabled (not .Values.founding) }}
{{- if not (.Capabilities.APIVersions.Has "monitoring.coreos.com/v1") }}
{{- fail "monitoring needs the Prometheus Operator; install it first, or set monitoring.enabled=false" }}
{{- end }}
{{- $labels := include "poolkv.selector" (list . "monitoring") | fromYaml | merge (deepCopy .Values.monitoring.labels) }}
{{- $secret := quote .Values.credentials.monitor }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson $labels }}
spec:
  jobLabel: app.kubernetes.io/name  # The alerts look for the job "poolkv".
  selector:
    matchLabels:
      app.kubernetes.io/name: poolkv
      app.kubernetes.io/instance: {{ quote .Release.Name }}
  podMetricsEndpoints:
    - port: http
      scheme: https
      tlsConfig:
        serverName: poolkv
        ca: {secret: {name: {{ $secret }}, key: ca.pem}}
        cert: {secret: {name: {{ $secret }}, key: cert.pem}}
        keySecret: {name: {{ $secret }}, key: key.pem}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson $labels }}
spec: {{- .Files.Get "files/alerts.yml" | nindent 2 }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-dashboard
  labels: {{ merge (dict "grafana_dashboard" "1") $labels | toJson }}
data:
  poolkv.json: {{ .Files.Get "files/dashboard.json" | toJson }}
{{- end }}
