# A snapshot of training.yaml's volume, a volume restored from that, and a clone of the live one.
apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshot
metadata:
  name: step-20
spec:
  volumeSnapshotClassName: shoal
  source: {persistentVolumeClaimName: checkpoints}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: restored
spec:
  storageClassName: shoal-checkpoints
  dataSource: {apiGroup: snapshot.storage.k8s.io, kind: VolumeSnapshot, name: step-20}
  accessModes: [ReadWriteMany]
  resources:
    requests: {storage: 10Gi}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: cloned
spec:
  storageClassName: shoal-checkpoints
  dataSource: {kind: PersistentVolumeClaim, name: checkpoints}
  accessModes: [ReadWriteMany]
  resources:
    requests: {storage: 10Gi}
