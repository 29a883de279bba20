# The CSI driver: see docs/kubernetes.md. Set the image and the addresses here, then:
#
#   kubectl apply -k deploy/kubernetes/csi
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [driver.yaml, controller.yaml, node.yaml, classes.yaml]
images:
  - {name: shoal, newName: registry.example.com/shoal, newTag: latest}
configMapGenerator:
  - name: shoal-csi
    namespace: shoal-csi
    literals:
      - SEEDS=enc0:9100,enc0:9101,enc1:9100,enc1:9101
      # The nodes themselves must be able to resolve these, so name no Service.
      - FRONTENDS=fe0,fe1,fe2
