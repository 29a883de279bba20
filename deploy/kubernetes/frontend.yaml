# Front-ends for enclosures that run elsewhere. Set the image and the seeds, then:
#
#   kubectl create secret generic shoal --from-file=/etc/shoal/cluster.key --from-file=/etc/shoal/admin.token
#   kubectl apply -f frontend.yaml
apiVersion: apps/v1
kind: Deployment
metadata:
  name: shoal-frontend
spec:
  replicas: 3
  selector:
    matchLabels: {app: shoal-frontend}
  strategy:
    rollingUpdate: {maxUnavailable: 0}
  template:
    metadata:
      labels: {app: shoal-frontend}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "9002"}
    spec:
      automountServiceAccountToken: false
      # Kubernetes gives added capabilities only to root, so the namespace must allow that: see docs/corner-cases.md.
      securityContext: {runAsUser: 0, fsGroup: 65532}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: shoal-frontend}
      containers:
        - name: frontend
          image: shoal:latest
          imagePullPolicy: IfNotPresent
          args:
            - frontend
            - --seed=enc0:9100,enc0:9101,enc1:9100,enc1:9101,enc2:9100,enc2:9101
            - --admin=:9002
            - --admin-token-file=/etc/shoal/admin.token
            - --behind-balancer # the Service is one
            # S3 refuses other names with a dot. Put no Ingress or sidecar proxy in front: see docs/deploying.md.
            - --s3-domain=shoal.$(NAMESPACE),shoal.$(NAMESPACE).svc,shoal.$(NAMESPACE).svc.cluster.local
            - --portmap=:111 # for the locks of Linux's client
            - --log-json
          env:
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
          ports:
            - {name: nfs, containerPort: 2049}
            - {name: portmap, containerPort: 111}
            - {name: s3, containerPort: 9000}
            - {name: admin, containerPort: 9002}
          # /healthz also fails while the enclosures are away, or the pod is far
          # slower than the others. A restart would cure neither, so it decides readiness alone.
          readinessProbe:
            httpGet: {path: /healthz, port: admin}
            periodSeconds: 1
            failureThreshold: 2
          livenessProbe:
            tcpSocket: {port: admin}
          lifecycle:
            preStop:
              sleep: {seconds: 3} # lets the Service stop sending connections first
          resources:
            requests: {cpu: "4", memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            # NET_ADMIN is for the socket filter that notices a request whose packets are being lost.
            capabilities: {drop: [ALL], add: [NET_ADMIN, NET_BIND_SERVICE]}
          volumeMounts:
            - {name: secrets, mountPath: /etc/shoal, readOnly: true}
      volumes:
        - name: secrets
          secret: {secretName: shoal, defaultMode: 0440}
---
apiVersion: v1
kind: Service
metadata:
  name: shoal
spec:
  selector: {app: shoal-frontend}
  ports:
    - {name: nfs, port: 2049}
    - {name: portmap, port: 111}
    - {name: s3, port: 9000}
    - {name: admin, port: 9002}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: shoal-frontend
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: shoal-frontend}
