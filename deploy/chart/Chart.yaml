apiVersion: v2
name: graphtide
description: Exact, fresh graph neural network embeddings on a changing graph
version: 0.10.0
appVersion: 0.10.0
kubeVersion: ">=1.27.0-0"
