# Four pods train one model, and save its sharded checkpoints into one volume. Run again, they resume.
#
#   kubectl create configmap train --from-file examples/pytorch/train.py
#   kubectl apply -f deploy/kubernetes/examples/training.yaml
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: checkpoints
spec:
  storageClassName: shoal-checkpoints
  accessModes: [ReadWriteMany]
  resources:
    requests: {storage: 10Gi}
---
apiVersion: v1
kind: Service
metadata:
  name: train
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {batch.kubernetes.io/job-name: train}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: train
spec:
  completionMode: Indexed
  completions: 4
  parallelism: 4
  template:
    spec:
      subdomain: train
      restartPolicy: Never
      securityContext: {runAsUser: 1000, runAsGroup: 1000}
      containers:
        - name: train
          image: pytorch/pytorch:2.6.0-cuda12.4-cudnn9-runtime
          command:
            - torchrun
            - --nnodes=4
            - --node-rank=$(JOB_COMPLETION_INDEX)
            - --master-addr=train-0.train
            - /code/train.py
            - /volume/job
          env:
            - {name: USER, value: trainer} # PyTorch wants a name, and the image has none for this uid
          volumeMounts:
            - {name: code, mountPath: /code}
            - {name: checkpoints, mountPath: /volume}
      volumes:
        - name: code
          configMap: {name: train}
        - name: checkpoints
          persistentVolumeClaim: {claimName: checkpoints}
