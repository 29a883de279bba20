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
      securityContext: {runAsNonRoot: true, fsGroup: 65532}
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
            - --log-json
          ports:
            - {name: nfs, containerPort: 2049}
            - {name: s3, containerPort: 9000}
            - {name: admin, containerPort: 9002}
          # /healthz also fails while the enclosures are away, which a restart
          # would not cure, so it decides readiness alone.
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
            capabilities: {drop: [ALL]}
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
