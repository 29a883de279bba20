# A directory that exists, or a snapshot of one, as a read-only volume. The driver never deletes it.
apiVersion: v1
kind: PersistentVolume
metadata:
  name: corpus-v3
spec:
  csi:
    driver: csi.shoal
    volumeHandle: /corpus/.snapshot/v3
    readOnly: true
  accessModes: [ReadOnlyMany]
  capacity: {storage: 1Pi} # required, and not used
  claimRef: {namespace: default, name: corpus} # or else any team's claim could take it
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: corpus
  namespace: default
spec:
  storageClassName: ""
  volumeName: corpus-v3
  accessModes: [ReadOnlyMany]
  resources:
    requests: {storage: 1Pi}
