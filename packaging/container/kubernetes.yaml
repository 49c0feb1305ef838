# Three servers on three nodes, in the namespace `tidelock`. docs/three-sites.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: servers
  namespace: tidelock
spec:
  clusterIP: None
  # A server is ready only after it has found the others.
  publishNotReadyAddresses: true
  selector: {app: tidelock}
  ports:
    - {name: grpc, port: 7400}
    - {name: https, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidelock
  namespace: tidelock
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tidelock}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tidelock
  namespace: tidelock
spec:
  serviceName: servers
  replicas: 3
  # The first server cannot become ready alone.
  podManagementPolicy: Parallel
  # With Parallel, a rolling update would stop a server while another is down. So pods are deleted by hand.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: tidelock}
  template:
    metadata:
      labels: {app: tidelock}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: tidelock}
      containers:
        - name: server
          image: tidelock:0.7.0
          args:
            - server
            - --id=$(POD)
            - --data=/var/lib/tidelock/data
            - --credentials=/etc/tidelock/$(POD)
            - --listen=0.0.0.0:7400
            - --advertise=$(POD).servers.tidelock.svc
            - --seeds=tidelock-0.servers.tidelock.svc:7402,tidelock-1.servers.tidelock.svc:7402,tidelock-2.servers.tidelock.svc:7402
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports:
            - {name: grpc, containerPort: 7400}
            - {name: https, containerPort: 7401}
            - {name: peer, containerPort: 7402}
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
          resources:
            requests: {cpu: 2, memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidelock}
            - {name: credentials, mountPath: /etc/tidelock, readOnly: true}
      volumes:
        - name: credentials
          projected:
            defaultMode: 0440
            sources:
              - secret:
                  name: tidelock-0
                  items:
                    - {key: ca.pem, path: tidelock-0/ca.pem}
                    - {key: server.pem, path: tidelock-0/server.pem}
                    - {key: server.key, path: tidelock-0/server.key}
              - secret:
                  name: tidelock-1
                  items:
                    - {key: ca.pem, path: tidelock-1/ca.pem}
                    - {key: server.pem, path: tidelock-1/server.pem}
                    - {key: server.key, path: tidelock-1/server.key}
              - secret:
                  name: tidelock-2
                  items:
                    - {key: ca.pem, path: tidelock-2/ca.pem}
                    - {key: server.pem, path: tidelock-2/server.pem}
                    - {key: server.key, path: tidelock-2/server.key}
              - secret:
                  name: tidelock-0
                  optional: true
                  items:
                    - {key: revoked.txt, path: tidelock-0/revoked.txt}
              - secret:
                  name: tidelock-1
                  optional: true
                  items:
                    - {key: revoked.txt, path: tidelock-1/revoked.txt}
              - secret:
                  name: tidelock-2
                  optional: true
                  items:
                    - {key: revoked.txt, path: tidelock-2/revoked.txt}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
