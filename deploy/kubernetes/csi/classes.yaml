# Every write is durable when it returns.
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: shoal
provisioner: csi.shoal
allowVolumeExpansion: true
---
# Much faster for large writes, which are durable at close or fsync.
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: shoal-checkpoints
provisioner: csi.shoal
allowVolumeExpansion: true
mountOptions: [write-behind]
