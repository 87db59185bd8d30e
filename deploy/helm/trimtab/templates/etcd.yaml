{{- $etcd := .Values.etcd }}
{{ include "trimtab.statefulSet" (list . "etcd" $etcd) }}
      containers:
        - name: etcd
          {{- include "trimtab.container" . | nindent 10 }}
          args:
            - etcd
            - --id=$(POD_NAME)
            - --dir=/var/lib/trimtab/etcd
            - --members={{ include "trimtab.pods" (list . "etcd" $etcd.replicas "%[1]s=%[1]s.%[2]s:2379") }}
            - --etcd-ca=/etc/trimtab/ca.crt
            - --etcd-certificate=/etc/trimtab/tls.crt
            - --etcd-key=/etc/trimtab/tls.key
          ports:
            - { name: clients, containerPort: 2379 }
            - { name: peers, containerPort: 2380 }
            - { name: standby, containerPort: 2381 }
          resources: {{ toJson $etcd.resources }}
          # There is no liveness probe: a member that waits for a majority is right not to serve.
          readinessProbe:
            tcpSocket: { port: clients }
      {{- include "trimtab.volumes" (list . (list "secret" "ca.crt" "tls.crt" "tls.key") false) | nindent 6 }}
