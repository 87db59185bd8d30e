apiVersion: v2
name: trimtab
description: A pool that trains sparse mixture-of-experts models on many hosts
version: 0.2.0
appVersion: 0.2.0
kubeVersion: ">=1.25.0-0"
