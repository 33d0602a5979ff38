# Gateways for a cellular fleet. docs/containers.md says what to change, and how far this was tested.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [gateways.yaml]
images:
  - name: driftcast
    newName: registry.example.net/driftcast
    newTag: 0.3.0
# The map's name follows its content, so a change to either file restarts the gateways one at a time.
configMapGenerator:
  - name: driftcast-gateway
    files: [device.toml, trust.json]
