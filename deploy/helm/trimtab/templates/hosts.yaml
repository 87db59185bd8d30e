{{- /* `helm upgrade --reuse-values` puts the installed chart's values.yaml in place of ours, so later keys need defaults here too. */}}
{{- $spot := dict "replicas" 0 "cpus" 8 "memory" "32Gi" "diskGib" 64 "noticeSeconds" 15 "nodeSelector" dict "tolerations" list }}
{{- range $key, $value := .Values.spotHosts }}
{{- $_ := set $spot $key $value }}
{{- end }}
{{- $stable := dict "sandbox" false "noticeSeconds" 25 }}
{{- range $key, $value := .Values.hosts }}
{{- $_ := set $stable $key $value }}
{{- end }}
{{- include "trimtab.hosts" (list . "host" $stable) }}
{{- if $spot.replicas }}
---
{{- $shared := pick $stable "sandbox" "antiAffinity" "extraArgs" }}
{{- include "trimtab.hosts" (list . "spot" (merge $shared $spot)) }}
        # Stable hosts have a copy of all that is saved here.
        - { name: state, emptyDir: {} }
{{- end }}

{{- /* Takes (list $ ROLE VALUES). */}}
{{- define "trimtab.hosts" }}
{{- $hosts := last . }}
{{- $isSpot := eq (index . 1) "spot" }}
{{ include "trimtab.statefulSet" . }}
{{- with first . }}
      {{- if $hosts.sandbox }}
      hostUsers: false
      {{- end }}
      containers:
        - name: host
          {{- include "trimtab.container" (dict "Values" .Values "Chart" .Chart "sandbox" $hosts.sandbox) | nindent 10 }}
            - name: POD_IP
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
            - name: NODE_NAME
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
          args:
            - host
            - --id=$(POD_NAME)
            - --dir=/var/lib/trimtab/host
            - --servers={{ include "trimtab.pods" (list . "server" .Values.servers.replicas "%s.%s:7401") }}
            # An address and not a name, since DNS may give a restarted pod's old one for a while.
            - --listen=$(POD_IP):7402
            - --ready-listen=$(POD_IP):7403
            - --rack=$(NODE_NAME)
            - --threads={{ $hosts.cpus }}
            - --notice={{ $hosts.noticeSeconds }}
            {{- if $isSpot }}
            - --spot
            {{- if not (regexMatch "--disk-mib" (join " " $hosts.extraArgs)) }}
            - --disk-mib={{ mul 1024 $hosts.diskGib }}
            {{- end }}
            {{- end }}
            {{- if not .Values.encrypt }}
            - --no-encrypt
            {{- end }}
            {{- range $hosts.extraArgs }}
            - {{ quote . }}
            {{- end }}
          ports:
            - { name: peers, containerPort: 7402 }
            - { name: ready, containerPort: 7403 }
          # No limit on processor time, since throttling would delay heartbeats too.
          resources:
            requests:
              cpu: {{ quote $hosts.cpus }}
              memory: {{ $hosts.memory }}
              {{- if $isSpot }}
              # No limit either, since a pod that passes one is evicted without notice.
              ephemeral-storage: {{ $hosts.diskGib }}Gi
              {{- end }}
            limits: { memory: {{ $hosts.memory }} }
          # It opens once missing copies have been made again, so the disruption budget waits for that.
          readinessProbe:
            tcpSocket: { port: ready }
          livenessProbe:
            tcpSocket: { port: peers }
            timeoutSeconds: 5
            failureThreshold: 6
      {{- include "trimtab.volumes" (list . (list "secret") true) | nindent 6 }}
{{- end }}
{{- end }}
