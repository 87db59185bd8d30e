{{- $servers := .Values.servers }}
{{ include "trimtab.statefulSet" (list . "server" $servers) }}
      containers:
        - name: server
          {{- include "trimtab.container" . | nindent 10 }}
            # The number of hosts is read from a ConfigMap at each start, so scaling them restarts no server.
            - name: TRIMTAB_EXPECT_HOSTS
              valueFrom: { configMapKeyRef: { name: {{ include "trimtab.name" . }}, key: hosts } }
          args:
            - server
            - --id=$(POD_NAME)
            - --dir=/var/lib/trimtab/server
            - --token-file=/etc/trimtab/token
            - --listen=0.0.0.0:7401
            - --api=0.0.0.0:7400
            - --advertise-api=$(POD_NAME).{{ include "trimtab.domain" (list . "server") }}:7400
            - --tls-ca=/etc/trimtab/ca.crt
            - --tls-certificate=/etc/trimtab/tls.crt
            - --tls-key=/etc/trimtab/tls.key
            - --store={{ include "trimtab.pods" (list . "etcd" .Values.etcd.replicas "https://%s.%s:2379") }}
            - --etcd-ca=/etc/trimtab/ca.crt
            - --etcd-certificate=/etc/trimtab/tls.crt
            - --etcd-key=/etc/trimtab/tls.key
            {{- if .Values.data.existingClaim }}
            - --data-root=/data
            {{- else if not .Values.data.s3Roots }}
            {{- fail "jobs need data: set data.s3Roots, data.existingClaim or both" }}
            {{- end }}
            {{- range .Values.data.s3Roots }}
            - --data-root={{ . }}
            {{- end }}
            {{- with .Values.archive }}
            - --archive={{ . }}
            {{- end }}
            {{- if not .Values.encrypt }}
            - --no-encrypt
            {{- end }}
            {{- range $servers.extraArgs }}
            - {{ quote . }}
            {{- end }}
          ports:
            - { name: api, containerPort: 7400 }
            - { name: hosts, containerPort: 7401 }
          resources: {{ toJson $servers.resources }}
          # Every server answers this, whether it leads or not, and the others forward requests to the leader.
          readinessProbe:
            httpGet: { path: /v1/health, port: api, scheme: HTTPS }
            periodSeconds: 5
            timeoutSeconds: 3
          livenessProbe:
            httpGet: { path: /v1/health, port: api, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
      {{- include "trimtab.volumes" (list . (list "secret" "token" "ca.crt" "tls.crt" "tls.key") true) | nindent 6 }}
        # All that a server knows is in etcd.
        - { name: state, emptyDir: {} }
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "trimtab.name" . }}
data:
  hosts: {{ max 1 .Values.hosts.replicas | quote }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ include "trimtab.name" . }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector:
    {{- include "trimtab.selector" (list . "server") | nindent 4 }}
  ports:
    - { name: api, port: 7400, targetPort: api }
