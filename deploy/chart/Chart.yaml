apiVersion: v2
name: graphtide
description: Exact, fresh graph neural network embeddings on a changing graph
version: 0.8.0
appVersion: 0.8.0
kubeVersion: ">=1.27.0-0"
