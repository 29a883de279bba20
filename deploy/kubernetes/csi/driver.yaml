apiVersion: v1
kind: Namespace
metadata:
  name: shoal-csi
  labels: {pod-security.kubernetes.io/enforce: privileged}
---
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: csi.shoal
spec:
  attachRequired: false
  # The kubelet would change the group of every file, for each pod. A StorageClass sets the owner instead.
  fsGroupPolicy: None
  # With inline volumes, any pod could name any directory.
  volumeLifecycleModes: [Persistent]
