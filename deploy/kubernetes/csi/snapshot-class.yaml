# Apply this by itself, if the cluster has the VolumeSnapshot resources and their controller.
apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshotClass
metadata:
  name: shoal
driver: csi.shoal
deletionPolicy: Delete
