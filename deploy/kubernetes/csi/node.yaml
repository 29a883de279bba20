# The driver on each machine. It has neither the cluster's key nor any right in Kubernetes.
# It starts mounts as processes of the machine, so this pod can be replaced under running jobs.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: node
  namespace: shoal-csi
spec:
  selector:
    matchLabels: {app: shoal-csi-node}
  updateStrategy:
    rollingUpdate: {maxUnavailable: 10%}
  template:
    metadata:
      labels: {app: shoal-csi-node}
    spec:
      automountServiceAccountToken: false
      # Mounts outlive this pod's namespaces, and must see the processes that use them.
      hostNetwork: true
      hostPID: true
      priorityClassName: system-node-critical
      nodeSelector: {kubernetes.io/os: linux}
      tolerations:
        - operator: Exists
      containers:
        - name: driver
          image: shoal
          args:
            - csi
            - --endpoint=unix:///csi/csi.sock
            - --node-id=$(NODE)
            - --frontends=$(FRONTENDS)
            - --host-namespaces=/proc/1/ns
            - --host-cgroup=/sys/fs/cgroup/shoal-mounts
          env:
            - name: NODE
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
            - name: SHOAL_EXPORT_SECRET
              valueFrom:
                secretKeyRef: {name: export-secret, key: export.secret}
          envFrom:
            - configMapRef: {name: shoal-csi}
          resources:
            requests: {cpu: 10m, memory: 64Mi}
          securityContext: {privileged: true, runAsUser: 0, runAsGroup: 0}
          volumeMounts:
            - {name: socket, mountPath: /csi}
            # This must have the same path here as on the machine.
            - {name: kubelet, mountPath: /var/lib/kubelet, mountPropagation: Bidirectional}
        - name: registrar
          image: registry.k8s.io/sig-storage/csi-node-driver-registrar:v2.18.1
          args:
            - --csi-address=/csi/csi.sock
            - --kubelet-registration-path=/var/lib/kubelet/plugins/csi.shoal/csi.sock
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: registration, mountPath: /registration}
      volumes:
        - name: socket
          hostPath: {path: /var/lib/kubelet/plugins/csi.shoal, type: DirectoryOrCreate}
        - name: registration
          hostPath: {path: /var/lib/kubelet/plugins_registry, type: Directory}
        - name: kubelet
          hostPath: {path: /var/lib/kubelet, type: Directory}
