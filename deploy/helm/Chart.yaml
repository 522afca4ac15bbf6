apiVersion: v2
name: tuvalu
description: Online learning with exactly-once training and incremental serving
version: 0.3.0
appVersion: 0.3.0
kubeVersion: ">=1.27.0-0"
