apiVersion: v2
name: storesum
description: The aggregators of one storesum chain
# deploy/build sets both versions.
version: 0.0.0
appVersion: 0.0.0
kubeVersion: ">=1.25.0-0"
