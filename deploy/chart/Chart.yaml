apiVersion: v2
name: graphtide
description: Exact, fresh graph neural network embeddings on a changing graph
version: 0.9.0
appVersion: 0.9.0
kubeVersion: ">=1.27.0-0"
