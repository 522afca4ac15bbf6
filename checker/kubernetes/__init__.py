"""Runs the Helm chart and the image under a real Kubernetes control plane. See docs/kubernetes.md."""
