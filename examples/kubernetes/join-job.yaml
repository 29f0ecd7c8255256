# The command line as a Job, whose pod is the driver. It needs account.yaml, and a claim named lake that all pods can mount.
# A retry runs the same command, which does no work if an earlier try has committed.
apiVersion: batch/v1
kind: Job
metadata:
  name: nightly-join
spec:
  backoffLimit: 3
  podFailurePolicy:
    rules:
      # Bad input, or a result that is too large: a person must look first.
      - {action: FailJob, onExitCodes: {operator: In, values: [2, 3]}}
  template:
    spec:
      serviceAccountName: evenjoin
      restartPolicy: Never
      volumes:
        - {name: lake, persistentVolumeClaim: {claimName: lake}}
      containers:
        - name: driver
          image: evenjoin
          imagePullPolicy: IfNotPresent
          resources:
            limits: {memory: 2Gi}
          volumeMounts:
            - {name: lake, mountPath: /lake}
          env:
            - {name: EVENJOIN_HEAP, value: 1g}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
          command: [/opt/evenjoin/bin/evenjoin]
          args:
            - join
            - /lake/clicks
            - /lake/impressions
            - --on=device_id
            - --how=full
            - --out=/lake/joined
            - --master=k8s://https://$(KUBERNETES_SERVICE_HOST):$(KUBERNETES_SERVICE_PORT)
            - --conf=spark.kubernetes.container.image=evenjoin
            - --conf=spark.kubernetes.namespace=$(NAMESPACE)
            - --conf=spark.driver.host=$(POD_IP)
            # Kubernetes then removes the executors with this pod.
            - --conf=spark.kubernetes.driver.pod.name=$(POD_NAME)
            - --conf=spark.kubernetes.executor.volumes.persistentVolumeClaim.lake.options.claimName=lake
            - --conf=spark.kubernetes.executor.volumes.persistentVolumeClaim.lake.mount.path=/lake
            - --conf=spark.executor.instances=5
            - --conf=spark.decommission.enabled=true
            - --conf=spark.storage.decommission.enabled=true
