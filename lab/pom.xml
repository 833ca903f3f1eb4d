<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.crosswalk</groupId>
    <artifactId>crosswalk-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>crosswalk-lab</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.crosswalk</groupId>
      <artifactId>crosswalk</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <version>2.2.2</version>
    </dependency>
    <dependency>
      <groupId>net.bytebuddy</groupId>
      <artifactId>byte-buddy-agent</artifactId>
      <version>1.18.17</version>
    </dependency>
  </dependencies>
</project>
