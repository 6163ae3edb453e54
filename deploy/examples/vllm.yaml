# vLLM servers that share their prefixes through the owners of their nodes.
# docs/operating/kubernetes.md says how to make the image.
# The tests run this pod's mounts and groups, but not vLLM or a GPU.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: vllm
spec:
  replicas: 2
  selector:
    matchLabels: {app: vllm}
  template:
    metadata:
      labels: {app: vllm}
    spec:
      securityContext:
        supplementalGroups: [7200]  # The owner admits root, and this group.
      tolerations:
        - {key: nvidia.com/gpu, operator: Exists, effect: NoSchedule}
      containers:
        - name: vllm
          image: registry.example.com/vllm-with-poolkv
          command: [vllm, serve, Qwen/Qwen3-8B]
          args:
            - --kv-transfer-config
            - |
              {
                "kv_connector": "PoolKVConnector",
                "kv_connector_module_path": "poolkv.integrations.vllm_connector",
                "kv_role": "kv_both",
                "kv_load_failure_policy": "recompute",
                "kv_connector_extra_config": {"socket": "/run/poolkv/owner.sock"}
              }
          ports:
            - {name: http, containerPort: 8000}
          readinessProbe:
            httpGet: {path: /health, port: http}
          resources:
            limits: {nvidia.com/gpu: 1}
          volumeMounts:
            # The folder and not the socket, since each new owner makes a new one.
            - {name: poolkv, mountPath: /run/poolkv, readOnly: true}
            - {name: shm, mountPath: /dev/shm}
      volumes:
        - name: poolkv
          hostPath: {path: /run/poolkv, type: DirectoryOrCreate}
        - name: shm
          emptyDir: {medium: Memory}
