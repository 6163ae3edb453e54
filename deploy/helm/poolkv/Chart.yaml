apiVersion: v2
name: poolkv
description: A replicated shared-memory store for the KV caches of an inference fleet
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.27.0-0"
