# A gateway that comes back with its data reaches its trucks at once, so each keeps its volumes.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: driftcast-gateway
spec:
  replicas: 3
  serviceName: driftcast-gateway
  # One that cannot reach the issuer is not ready, and must not keep the others from starting.
  podManagementPolicy: Parallel
  # Time for the trucks of one gateway to come back before the next one restarts.
  minReadySeconds: 60
  selector:
    matchLabels: {app.kubernetes.io/name: driftcast-gateway}
  template:
    metadata:
      labels: {app.kubernetes.io/name: driftcast-gateway}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7401"}
    spec:
      # A Service would forget a quiet truck's session, and the gateway could then not push a revocation to it.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      nodeSelector: {driftcast-gateway: "true"}
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 90
      securityContext:
        runAsNonRoot: true
        runAsUser: 740
        runAsGroup: 740
        fsGroup: 740
        # Otherwise each start would change every file's mode.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      # It changes nothing on a gateway that is enrolled. One that has lost both volumes passes for new, and may then
      # activate an old bundle for a moment. That is harmless only because no program here reads the bundles.
      initContainers:
        - name: enrol
          image: driftcast
          args: [device, init, --config, /etc/driftcast/device.toml]
          securityContext: &confined
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts: &mounts
            - {name: config, mountPath: /etc/driftcast, readOnly: true}
            - {name: data, mountPath: /var/lib/driftcast}
            - {name: floor, mountPath: /var/lib/driftcast.floor}
      containers:
        - name: gateway
          image: driftcast
          # The API has no authentication, so it listens only on the node's address in the cluster.
          args: [device, run, --config, /etc/driftcast/device.toml, --api, "$(POD_IP):7401"]
          env:
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          ports:
            - {name: trucks, containerPort: 7402, hostPort: 7402, protocol: UDP}
            - {name: api, containerPort: 7401, hostPort: 7401}
          startupProbe: {httpGet: {path: /health, port: api}, periodSeconds: 5, timeoutSeconds: 6, failureThreshold: 60}
          livenessProbe: {httpGet: {path: /health, port: api}, periodSeconds: 20, timeoutSeconds: 6}
          readinessProbe: {httpGet: {path: /ready, port: api}, periodSeconds: 15, timeoutSeconds: 12}
          resources:
            requests: {cpu: "4", memory: 768Mi}
            limits: {memory: 768Mi}
          securityContext: *confined
          volumeMounts: *mounts
      volumes:
        - name: config
          configMap: {name: driftcast-gateway}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}
    - metadata: {name: floor}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 64Mi}}}
---
# It only gives the pods their names. Trucks use the nodes' public addresses.
apiVersion: v1
kind: Service
metadata:
  name: driftcast-gateway
spec:
  clusterIP: None
  selector: {app.kubernetes.io/name: driftcast-gateway}
  ports:
    - {name: api, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: driftcast-gateway
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app.kubernetes.io/name: driftcast-gateway}
